package org.halvern.formats.dataset;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Fact.Role;
import org.halvern.formats.dataset.RowPart.Kind;
import org.halvern.formats.table.When;

/**
 * Lets one row stand for each happening that several of a patient's rows tell of. A start becomes a
 * span, and its end keeps only its own code. An end that has no start stands for itself.
 */
final class RowParts {
  private static final long YEAR = 366 * SECONDS_PER_DAY;

  /**
   * @param time its place on its date
   */
  record Mark(Fact fact, RowPart part, When when, long time) {
    /** A date alone holds its whole day. */
    Mark(Fact fact, RowPart part, When when) {
      this(
          fact,
          part,
          when,
          when.isTimed() ? when.time() : part.kind().ends() ? Long.MAX_VALUE : Long.MIN_VALUE);
    }

    boolean ends() {
      return part.kind().ends();
    }
  }

  /** The link and the code settle ties, so that the order of the rows does not matter. */
  static final Comparator<Mark> IN_TIME =
      Comparator.<Mark>comparingLong(mark -> mark.when.date())
          .thenComparingLong(Mark::time)
          .thenComparing(Mark::ends)
          .thenComparing(mark -> mark.part.link())
          .thenComparing(mark -> mark.part.ownCode())
          .thenComparingDouble(mark -> mark.fact.value);

  private RowParts() {}

  static void join(List<Entry> entries) {
    List<Mark> edges = new ArrayList<>(0);
    for (Mark mark : marksOf(entries)) {
      if (mark.part.kind() == Kind.STAND_IN || mark.part.kind() == Kind.DOUBTFUL_BIRTH) {
        settle(mark, entries);
      } else {
        edges.add(mark);
      }
    }
    for (List<Mark> ofThing : groups(edges, RowPart::thing)) {
      List<Mark> unpaired = new ArrayList<>();
      for (List<Mark> linked : groups(ofThing, RowPart::link)) {
        List<Mark> rest =
            pair(entries.getFirst().rules.isBefore07() ? linked : withoutStrays(linked));
        unpaired.addAll(linked.getFirst().part.link().isEmpty() ? rest : pairBackwards(rest));
      }
      unpaired.sort(IN_TIME);
      pairBackwards(pairWhereOneHasNoLink(unpaired));
    }
  }

  /** Release 0.6 knew of no {@link StrayDepartures}. */
  static boolean mayDifferIn06(List<Entry> entries) {
    return groups(marksOf(entries), RowPart::thing).stream()
        .flatMap(ofThing -> groups(ofThing, RowPart::link).stream())
        .anyMatch(linked -> !StrayDepartures.settle(linked, (_, _) -> {}).equals(linked));
  }

  private static List<Mark> withoutStrays(List<Mark> linked) {
    return StrayDepartures.settle(linked, RowParts::end);
  }

  private static List<Mark> marksOf(List<Entry> entries) {
    List<Mark> marks = new ArrayList<>(0);
    for (Entry entry : entries) {
      for (Fact fact : entry.facts) {
        if (fact.part != null && fact.role != Role.SEX) {
          marks.add(new Mark(fact, fact.part, fact.start == null ? When.NEVER : fact.start));
        }
      }
    }
    marks.sort(IN_TIME);
    return marks;
  }

  private static Collection<List<Mark>> groups(List<Mark> marks, Function<RowPart, String> key) {
    Map<String, List<Mark>> groups = new LinkedHashMap<>();
    for (Mark mark : marks) {
      groups.computeIfAbsent(key.apply(mark.part), _ -> new ArrayList<>(2)).add(mark);
    }
    return groups.values();
  }

  /** Returns those that are left. */
  private static List<Mark> pair(List<Mark> marks) {
    List<Mark> starts = marks.stream().filter(mark -> !mark.ends()).toList();
    List<Mark> ends = marks.stream().filter(Mark::ends).toList();
    // Where all have ended they end in turn, so one that ends as the next starts keeps its length.
    if (starts.size() == ends.size()
        && IntStream.range(0, ends.size())
            .allMatch(i -> IN_TIME.compare(starts.get(i), ends.get(i)) < 0)) {
      IntStream.range(0, ends.size()).forEach(i -> end(starts.get(i), ends.get(i)));
      return List.of();
    }
    return pairWithLatest(marks, /* needsNoLink= */ false);
  }

  private static List<Mark> pairWhereOneHasNoLink(List<Mark> marks) {
    return pairWithLatest(marks, /* needsNoLink= */ true);
  }

  /** An earlier start may just never have ended. */
  private static List<Mark> pairWithLatest(List<Mark> marks, boolean needsNoLink) {
    Deque<Mark> waiting = new ArrayDeque<>();
    List<Mark> left = new ArrayList<>();
    for (Mark mark : marks) {
      Mark latest = waiting.peekLast();
      if (!mark.ends()) {
        waiting.add(mark);
      } else if (latest == null
          || (needsNoLink && !latest.part.link().isEmpty() && !mark.part.link().isEmpty())) {
        left.add(mark);
      } else if (waiting.size() > 1 && isMoveOn(mark, latest)) {
        waiting.removeLast();
        end(waiting.removeLast(), mark);
        waiting.add(latest);
      } else {
        end(waiting.removeLast(), mark);
      }
    }
    left.addAll(waiting);
    left.sort(IN_TIME);
    return left;
  }

  /** A patient who moves to another unit leaves the first at the instant of reaching the second. */
  private static boolean isMoveOn(Mark end, Mark start) {
    return end.part.kind() == Kind.DEPARTURE
        && end.when.isTimed()
        && end.time() == start.time()
        && end.part.link().equals(start.part.link());
  }

  /**
   * An order that was stopped before it began has its end first. Returns those that are left.
   *
   * <p>Only a shared link, or a start within a day, shows that.
   */
  private static List<Mark> pairBackwards(List<Mark> marks) {
    List<Mark> left = new ArrayList<>();
    for (Mark mark : marks) {
      Mark last = left.isEmpty() ? null : left.getLast();
      if (last != null
          && last.ends()
          && !mark.ends()
          && last.part.link().equals(mark.part.link())
          && (!mark.part.link().isEmpty()
              || mark.when.date() - last.when.date() <= SECONDS_PER_DAY)) {
        end(mark, left.removeLast());
      } else {
        left.add(mark);
      }
    }
    return left;
  }

  private static void end(Mark start, Mark end) {
    if (start.fact.end == null) {
      start.fact.endWith(end.fact);
    }
    if (end.part.kind() == Kind.END) {
      keepOwnCode(end);
    }
  }

  /** The first of several takes the place of the format's own row, and the others yield to it. */
  private static void settle(Mark standIn, List<Entry> entries) {
    Fact fact = standIn.fact;
    boolean yields =
        factsOf(entries).anyMatch(other -> other.role == fact.role && other.part == null)
            || (standIn.part.kind() == Kind.DOUBTFUL_BIRTH
                && factsOf(entries)
                    .anyMatch(
                        other ->
                            other.start != null
                                && other.start.date() < standIn.when.date() - YEAR));
    if (yields) {
      fact.role = Role.PLAIN;
      keepOwnCode(standIn);
    } else {
      fact.part = null;
    }
  }

  private static Stream<Fact> factsOf(List<Entry> entries) {
    return entries.stream().flatMap(entry -> entry.facts.stream());
  }

  private static void keepOwnCode(Mark mark) {
    String own = Fact.normal(mark.part.ownCode());
    mark.fact.codes.removeIf(code -> !code.text().equals(own));
  }
}
