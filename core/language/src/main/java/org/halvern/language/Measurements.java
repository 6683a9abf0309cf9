package org.halvern.language;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.halvern.model.AsWritten;
import org.halvern.model.query.BareCodes;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/** A query's comparisons that no rule refuses: with a tag that may be lacking, or in any unit. */
final class Measurements {
  /** Each costs every site a look at its codes' tags or units. */
  private static final int MOST_SEARCHED = Limits.STEPS_AND_GUARDS;

  private static final Set<String> UNIT_TAGS = Set.of("unit", AsWritten.idOf("unit"));

  private final BareCodes bare = new BareCodes();
  private final Set<Selector> seen = Sets.newIdentityHashSet();
  private final Map<String, List<Selector>> comparedByTag = new LinkedHashMap<>();
  private final Set<String> factors = new HashSet<>();
  private final Set<Selector> codesInAnyUnit = Sets.newIdentityHashSet();
  private final List<Selector> inAnyUnit = new ArrayList<>();
  private final Function<Selector, List<Selector>> copies;
  private int searched;

  Measurements(Cohort cohort, Function<Selector, List<Selector>> copies) {
    this.copies = copies;
    Selectors.of(cohort).forEach(root -> visit(root, root instanceof Selector.Written, false));
  }

  /** For each tag whose number is read, the events that are compared and have none. */
  Map<String, Selector> lackingTags() {
    Map<String, Selector> lacking = new LinkedHashMap<>();
    comparedByTag.forEach(
        (key, compared) ->
            lacking.put(
                key,
                new Probes.LackingTag(new Selector.AnyOf(compared), key, factors.contains(key))
                    .asSelector()));
    return lacking;
  }

  /** The codes whose values are compared AS WRITTEN, with no word on their unit. */
  List<Selector> inAnyUnit() {
    return inAnyUnit;
  }

  private void visit(Selector selector, boolean asWritten, boolean hasUnit) {
    if (selector instanceof Selector.Named || !seen.add(selector)) {
      return;
    }
    List<Selector.Filtered> filters = new ArrayList<>();
    Selector base = selector;
    for (; base instanceof Selector.Filtered filter; base = filter.of()) {
      filters.add(filter);
    }
    boolean namesUnit = hasUnit || filters.stream().anyMatch(Measurements::testsUnit);
    for (Selector.Filtered filter : filters) {
      if (filter instanceof Selector.Measured measured && searched < MOST_SEARCHED) {
        add(measured, asWritten, namesUnit);
      }
    }
    if (base instanceof Selector.Except except) {
      visit(except.accepted(), asWritten, namesUnit);
      visit(except.rejected(), asWritten, namesUnit);
    } else if (base instanceof Selector.AnyOf any) {
      any.branches().forEach(branch -> visit(branch, asWritten, namesUnit));
    }
  }

  private static boolean testsUnit(Selector.Filtered filter) {
    return switch (filter) {
      case Selector.Tagged tagged -> UNIT_TAGS.contains(tagged.key());
      case Selector.Measured(Selector _, Measure.TagOrElse tag) -> UNIT_TAGS.contains(tag.key());
      default -> false;
    };
  }

  private void add(Selector.Measured measured, boolean asWritten, boolean namesUnit) {
    Selector of = measured.of();
    switch (measured.measure()) {
      case Measure.TagNumber number -> addTag(number.key(), asWritten ? namedCodes(of) : of);
      case Measure.Value value when !value.times().isEmpty() -> {
        addTag(value.times(), asWritten ? namedCodes(of) : of);
        factors.add(value.times());
      }
      case Measure.Value value -> {
        if (value.unit() instanceof Selector.Unit.Any
            && !namesUnit
            && codesInAnyUnit.add(bare.of(of))) {
          inAnyUnit.add(namedCodes(Selectors.anyOf(copies.apply(measured))));
          searched++;
        }
      }
      default -> {}
    }
  }

  private void addTag(String key, Selector compared) {
    comparedByTag.computeIfAbsent(key, _ -> new ArrayList<>()).add(compared);
    searched++;
  }

  /** A definition also looks for its concepts' ids under every code, which says nothing here. */
  private Selector namedCodes(Selector selector) {
    return new Selector.AnyOf(Selectors.namedIn(bare.of(selector)));
  }
}
