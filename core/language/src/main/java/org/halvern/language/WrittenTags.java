package org.halvern.language;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.halvern.model.AsWritten;
import org.halvern.model.query.BareCodes;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;

/**
 * The tags that a query names, each with the codes that it is asked of. A mistyped one changes a
 * cohort as silently as a mistyped code.
 */
final class WrittenTags {
  /** One that nobody has costs each site a read of its codes' tags. */
  private static final int MOST_SEARCHED = Limits.STEPS_AND_GUARDS;

  private record Use(UnaryOperator<Selector> test, List<Selector> askedOf) {}

  private final Map<String, Use> uses = new LinkedHashMap<>();
  private final boolean asWritten;

  /**
   * @param asWritten if so, OMOP's own cells are left out: a shared definition lists many values
   *     that one network lacks
   */
  WrittenTags(boolean asWritten) {
    this.asWritten = asWritten;
  }

  /**
   * @param spellings the ways in which that value may be stored
   */
  void addValue(Selector of, String key, String value, Set<String> spellings) {
    if (!(asWritten && AsWritten.mayBeInARow(key, value))) {
      add(key + "=" + value, of, codes -> new Selector.Tagged(codes, key, spellings));
    }
  }

  /** Adds the tag whose number the measure reads, if there is one. */
  void addNumber(Selector of, Measure measure) {
    String key =
        switch (measure) {
          case Measure.TagNumber number -> number.key();
          case Measure.Value value -> value.times();
          default -> "";
        };
    if (!key.isEmpty() && !(asWritten && AsWritten.isOfACell(key))) {
      add(key, of, codes -> new Selector.Measured(codes, Measure.TagNumber.any(key)));
    }
  }

  private void add(String text, Selector of, UnaryOperator<Selector> test) {
    if (uses.size() < MOST_SEARCHED || uses.containsKey(text)) {
      uses.computeIfAbsent(text, _ -> new Use(test, new ArrayList<>())).askedOf().add(of);
    }
  }

  /** For each {@code key=value} or key, the events of its codes that have it. */
  Map<String, Selector> holders() {
    var bare = new BareCodes();
    Map<String, Selector> holders = new LinkedHashMap<>();
    uses.forEach(
        (text, use) -> {
          Set<Selector> seen = Sets.newIdentityHashSet();
          List<Selector> codes = use.askedOf().stream().map(bare::of).filter(seen::add).toList();
          Selector all = codes.size() == 1 ? codes.getFirst() : new Selector.AnyOf(codes);
          holders.put(text, use.test().apply(all));
        });
    return holders;
  }
}
