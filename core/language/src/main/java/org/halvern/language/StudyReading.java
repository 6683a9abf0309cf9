package org.halvern.language;

import java.util.List;
import org.halvern.language.Reading.Note;
import org.halvern.model.Times;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Exit;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.jspecify.annotations.Nullable;

/** A study's entries in the order in which ATLAS prints them, which is that in which they apply. */
record StudyReading(Reading reading, Origins origins, TimeWords times) {
  void entries(Pattern entries) {
    switch (entries) {
      case Pattern.Picked(boolean first, Pattern of, Pattern kept) when kept.equals(of) -> {
        entries(of);
        if (!isLimited(of)) {
          reading.note(Note.TIES);
          reading.add(
              0, "Only each patient's " + (first ? "earliest" : "latest") + " entry is kept.");
        }
      }
      case Pattern.Guarded(Pattern operand, List<Guard> guards)
          when operand instanceof Pattern.Picked
              || operand instanceof Pattern.Guarded
              || origins.nameOf(guards.getFirst()) != null -> {
        entries(operand);
        reading.add(0, "An entry must then pass each of these:");
        for (Guard guard : guards) {
          String name = origins.nameOf(guard);
          String lead = name == null ? "- " : "- " + Selectors.quote(name) + ": ";
          GuardWords.of(guard, times).sentence().addTo(reading, 1, lead);
        }
      }
      default ->
          reading.pattern(
              entries,
              0,
              "Patients enter at "
                  + (Reading.isOneInstant(entries) ? "" : "the start of each match of "));
    }
  }

  /** Whether all matches are at one instant, so that a further limit changes nothing. */
  static boolean isLimited(Pattern step) {
    return step instanceof Pattern.Picked
        || step instanceof Pattern.Edge
        || (step instanceof Pattern.Guarded guarded && isLimited(guarded.operand()));
  }

  /** The words for spans that are ATLAS's "continuous exposure", or else null. */
  @Nullable String era(Pattern spans) {
    Exit.Offset outer = onlyExit(spans);
    if (outer == null) {
      return null;
    }
    Pattern inner = ((Pattern.Periods) spans).entries();
    boolean isTrimmed = inner instanceof Pattern.Periods && outer.from() == Anchor.END;
    Exit.Offset padding = isTrimmed ? onlyExit(inner) : outer;
    Pattern rows = isTrimmed ? ((Pattern.Periods) inner).entries() : inner;
    if (padding == null || !(rows instanceof Pattern.Each(Selector selector))) {
      return null;
    }
    long added = padding.seconds() + (isTrimmed ? outer.seconds() : 0);
    String edge = padding.from() == Anchor.END ? "end" : "start";
    reading.edgeWords(padding.from());
    return padding.seconds() < 0 || added < 0
        ? null
        : "%s, with at most %s from one's %s to the next, lasting until %s after the last %s"
            .formatted(
                reading.noun(selector, true),
                TimeWords.duration(padding.seconds()),
                edge,
                TimeWords.duration(added),
                edge);
  }

  private static Exit.@Nullable Offset onlyExit(Pattern spans) {
    return spans instanceof Pattern.Periods periods
            && periods.gap() == 0
            && !periods.isClipped()
            && periods.exits().size() == 1
            && periods.exits().getFirst() instanceof Exit.Offset offset
        ? offset
        : null;
  }

  /**
   * Whether the step is how an ObservationPeriod criterion takes periods: joined where they
   * overlap, and as they are if they end before they start.
   */
  @SuppressWarnings("ReferenceEquality") // Both are one definition.
  static boolean isEachPeriod(Pattern step) {
    return step instanceof Pattern.Alternatives(List<Pattern> both)
        && both.size() == 2
        && both.getFirst() instanceof Pattern.Periods joined
        && joined.entries() instanceof Pattern.Each(Selector rows)
        && StudyGuardWords.isObservation(joined.entries())
        && new Exit.Offset(Anchor.END, 0).equals(onlyExit(joined))
        && both.getLast()
            instanceof Pattern.Guarded(Pattern.Each(Selector same), List<Guard> guards)
        && same == rows
        && guards.equals(List.of(new Guard.Timed(Anchor.END, new Range(-Times.FOREVER, -1), true)));
  }
}
