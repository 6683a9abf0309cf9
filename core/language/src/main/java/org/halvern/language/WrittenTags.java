package org.halvern.language;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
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

  private record Use(
      String text, int selector, UnaryOperator<Selector> test, List<Selector> askedOf) {}

  private final List<Use> uses = new ArrayList<>();
  private final Map<String, Use> lastUses = new HashMap<>();
  private final boolean asWritten;
  private int selector;

  /**
   * @param asWritten if so, OMOP's own cells are left out: a shared definition lists many values
   *     that one network lacks
   */
  WrittenTags(boolean asWritten) {
    this.asWritten = asWritten;
  }

  /** Each step or guard is judged alone, so a tag that is right in one excuses no other. */
  void startSelector() {
    selector++;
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
    Use last = lastUses.get(text);
    int repeats = uses.size() - lastUses.size();
    if (last != null && (last.selector() == selector || repeats == MOST_SEARCHED)) {
      last.askedOf().add(of);
    } else if (last != null || lastUses.size() < MOST_SEARCHED) {
      var use = new Use(text, selector, test, new ArrayList<>(List.of(of)));
      uses.add(use);
      lastUses.put(text, use);
    }
  }

  /** For each {@code key=value} or key, and each selector with it, the events that have it. */
  ListMultimap<String, Selector> holders() {
    var bare = new BareCodes();
    ImmutableListMultimap.Builder<String, Selector> holders = ImmutableListMultimap.builder();
    for (Use use : uses) {
      Set<Selector> seen = Sets.newIdentityHashSet();
      List<Selector> codes = use.askedOf().stream().map(bare::of).filter(seen::add).toList();
      Selector all = codes.size() == 1 ? codes.getFirst() : new Selector.AnyOf(codes);
      holders.put(use.text(), use.test().apply(all));
    }
    return holders.build();
  }
}
