package org.halvern.language;

import static org.halvern.model.Times.FOREVER;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.util.ArrayList;
import java.util.List;
import org.halvern.language.Outline.Condition;
import org.halvern.language.Outline.Side;
import org.halvern.language.Reading.Note;
import org.halvern.model.AsWritten;
import org.halvern.model.Times;
import org.halvern.model.query.Anchor;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Guard.Count;
import org.halvern.model.query.Guard.Tally;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Range;
import org.halvern.model.query.Selector;
import org.jspecify.annotations.Nullable;

/** The guards that ATLAS has words for, in a query that reads rows as written and by day. */
final class StudyGuardWords {
  private static final Count SOME = new Count(true, 1);
  private static final Selector SEX = new Selector.Prefix("PERSON:sex:");

  /** Only an open end lies further from its start. */
  private static final long LONGEST = 3_652_060 * SECONDS_PER_DAY;

  private StudyGuardWords() {}

  /** Null for any other guard. */
  static @Nullable GuardWords of(Guard guard, TimeWords times) {
    return switch (guard) {
      case Guard.During(Pattern spans, Anchor from, Range offsets)
          when isObservation(spans)
              && from == Anchor.START
              && offsets.min() <= 0
              && offsets.min() > -FOREVER
              && offsets.max() >= 0
              && offsets.max() < FOREVER ->
          observed(offsets);
      case Guard.Timed(Anchor edge, Range range, boolean relative, int _)
          when relative && edge == Anchor.END ->
          range.equals(new Range(-FOREVER, LONGEST))
              ? fact("it has an end date")
              : range.equals(new Range(LONGEST + 1, FOREVER)) ? fact("it has no end date") : null;
      case Guard.Timed(Anchor edge, Range range, boolean relative, int _)
          when !relative && (range.min() == -FOREVER) != (range.max() == FOREVER) ->
          fact(
              (edge == Anchor.END ? "it ends on or " : "it starts on or ")
                  + (range.max() == FOREVER
                      ? "after " + TimeWords.time(range.min())
                      : "before " + TimeWords.time(Times.startOfDay(range.max()))));
      case Guard.Counted counted -> {
        GuardWords ofPerson = ofPerson(counted);
        yield ofPerson == null ? counted(counted, times) : ofPerson;
      }
      default -> null;
    };
  }

  static boolean isObservation(Pattern spans) {
    CriterionRows rows =
        spans instanceof Pattern.Each(Selector of) ? CriterionRows.unfiltered(of) : null;
    return rows != null && rows.table().equals(CriterionRows.PERIODS);
  }

  private static GuardWords fact(String words) {
    return new GuardWords(
        (reading, depth, lead) -> reading.add(depth, lead + words),
        _ -> new Condition(Side.AT, false, words, ""));
  }

  private static GuardWords observed(Range offsets) {
    String before = TimeWords.duration(-offsets.min());
    String after = TimeWords.duration(offsets.max());
    String words;
    if (offsets.min() < 0) {
      words =
          "with %s of observation before it%s"
              .formatted(before, offsets.max() > 0 ? " and " + after + " after it" : "");
    } else {
      words =
          offsets.max() > 0
              ? "with " + after + " of observation after it"
              : "during an observation period";
    }
    return new GuardWords(
        (reading, depth, lead) -> {
          reading.note(Note.OBSERVATION);
          reading.addClause(depth, lead, words);
        },
        _ ->
            new Condition(
                offsets.min() == offsets.max() ? Side.DURING : GuardWords.side(offsets),
                false,
                words.replaceFirst("^with ", ""),
                ""));
  }

  private static @Nullable GuardWords ofPerson(Guard.Counted guard) {
    if (guard.term() instanceof Pattern.Each(Selector.TagIn in)
        && SEX.equals(in.of())
        && !in.negated()
        && AsWritten.codeTagOf(in.key()).isPresent()
        && guard.count().equals(SOME)
        && guard.windows().isEmpty()
        && guard.clips().isEmpty()
        && guard.where() == Guard.Where.ANYWHERE) {
      return new GuardWords(
          (reading, depth, lead) ->
              reading.add(depth, lead + "the patient's " + reading.omop().holds(in)),
          outliner -> new Condition(Side.AT, false, outliner.omop().holds(in), ""));
    }
    return null;
  }

  private static @Nullable GuardWords counted(Guard.Counted guard, TimeWords times) {
    if (guard.readsSite()
        || !List.of(Tally.INSTANTS, Tally.EVENTS, Tally.CONCEPTS).contains(guard.tally())
        || !guard.clips().stream().allMatch(clip -> isObservation(clip.spans()))) {
      return null;
    }
    List<String> places = new ArrayList<>();
    for (Guard.Window window : guard.windows()) {
      places.add(
          (window.edge() == Anchor.END ? "ending " : "starting ")
              + window(window.offsets(), window.from() == Anchor.END ? "its end" : "it", times));
    }
    if (guard.where() == Guard.Where.SAME_VISIT) {
      places.add("in the same visit");
    }
    String when = places.isEmpty() ? "at any time" : String.join(" and ", places);
    String period =
        guard.clips().isEmpty()
            ? ""
            : guard.clips().stream().anyMatch(Guard.Clip::wholly)
                ? ", wholly in the same observation period"
                : ", in the same observation period";
    Count count = guard.count();
    boolean forbids = count.equals(Count.NONE);
    String amount = forbids ? "no" : GuardWords.amount(count);
    String distinct =
        forbids || count.equals(SOME) || guard.tally() == Tally.EVENTS
            ? ""
            : (guard.tally() == Tally.CONCEPTS ? " standard concept" : " start date")
                + (count.limit() == 1 ? " among" : "s among");
    boolean plural = !distinct.isEmpty() || (!forbids && count.limit() != 1);
    return new GuardWords(
        (reading, depth, lead) -> {
          noteRules(guard, reading);
          String noun =
              guard.term() instanceof Pattern.Each(Selector rows)
                  ? reading.noun(rows, plural)
                  : null;
          String counted = lead + amount + distinct + " ";
          if (noun == null) {
            reading.add(
                depth,
                counted + (plural ? "events " : "event ") + when + period + ", of this kind:");
            reading.pattern(guard.term(), depth + 1, "- ");
          } else {
            reading.add(depth, counted + noun + ", " + when + period);
          }
        },
        outliner ->
            new Condition(
                guard.windows().isEmpty()
                    ? Side.AROUND
                    : GuardWords.side(guard.windows().getFirst().offsets()),
                forbids,
                amount + distinct + " " + outliner.label(guard.term(), plural),
                when));
  }

  private static void noteRules(Guard.Counted guard, Reading reading) {
    for (Guard.Window window : guard.windows()) {
      reading.note(Note.WINDOWS);
      reading.edgeWords(window.edge());
      reading.edgeWords(window.from());
    }
    if (!guard.clips().isEmpty()) {
      reading.note(Note.OBSERVATION);
    }
    if (guard.where() == Guard.Where.SAME_VISIT) {
      reading.note(Note.VISIT);
    }
    if (guard.tally() != Tally.INSTANTS) {
      reading.note(Note.EVENTS);
    }
  }

  private static String window(Range offsets, String anchor, TimeWords times) {
    long min = offsets.min();
    long max = offsets.max();
    if (min > max || !isInDays(min) || !isInDays(max)) {
      return times.range(offsets, anchor);
    } else if (min == -FOREVER && max == FOREVER) {
      return "at any time";
    } else if (min == -FOREVER) {
      return (max == 0 ? "on or before" : "no later than " + offset(max)) + " " + anchor;
    } else if (max == FOREVER) {
      return (min == 0 ? "on or after" : "no earlier than " + offset(min)) + " " + anchor;
    } else if (min == max) {
      return (min == 0 ? "on the same date as" : offset(min)) + " " + anchor;
    }
    return "between %s and %s %s".formatted(offset(min), offset(max), anchor);
  }

  private static boolean isInDays(long seconds) {
    return Math.abs(seconds) == FOREVER || seconds % SECONDS_PER_DAY == 0;
  }

  private static String offset(long seconds) {
    return TimeWords.duration(Math.abs(seconds)) + (seconds < 0 ? " before" : " after");
  }
}
