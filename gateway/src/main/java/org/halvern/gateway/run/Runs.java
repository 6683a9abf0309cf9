package org.halvern.gateway.run;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;

/** The runs of one query: at most one for each set of missing sites, and few going at once. */
final class Runs<R> {
  static final int MOST_GOING = 3;

  /** A run, and what it was last seen to be doing. All of a tick's decisions share that view. */
  static final class Entry<R> {
    final Run<R> run;
    final Set<String> missing;
    final long startNanos = System.nanoTime();
    Future.State state = Future.State.RUNNING;
    Map<String, Long> waits = Map.of();

    private Entry(Run<R> run) {
      this.run = run;
      this.missing = run.missingSites();
    }

    boolean isGoing() {
      return state == Future.State.RUNNING;
    }

    boolean hasAnswer() {
      return state == Future.State.SUCCESS;
    }
  }

  private final Function<Set<String>, Run<R>> starter;
  private final SequencedMap<Set<String>, Entry<R>> byMissing = new LinkedHashMap<>();

  Runs(Function<Set<String>, Run<R>> starter) {
    this.starter = starter;
  }

  /** Looks at every run, and drops those that a fuller answer has made useless. */
  void observe() {
    for (Entry<R> entry : byMissing.values()) {
      entry.state = entry.run.result().state();
      entry.waits = entry.isGoing() ? entry.run.waits() : Map.of();
    }
    for (Entry<R> entry : all()) {
      if (any(other -> other != entry && answersWithin(other, entry.missing))) {
        drop(entry);
      }
    }
  }

  /** Oldest first. */
  List<Entry<R>> all() {
    return List.copyOf(byMissing.values());
  }

  boolean any(Predicate<Entry<R>> test) {
    return byMissing.values().stream().anyMatch(test);
  }

  /** The one that omits the fewest sites; of equals, one with an answer, and then the oldest. */
  Optional<Entry<R>> fullest(Predicate<Entry<R>> test) {
    return byMissing.values().stream()
        .filter(test)
        .min(
            Comparator.<Entry<R>>comparingInt(entry -> entry.missing.size())
                .thenComparing(entry -> !entry.hasAnswer()));
  }

  /** Whether starting a run without those sites could add nothing. */
  boolean cover(Set<String> missing) {
    return byMissing.containsKey(missing) || any(entry -> answersWithin(entry, missing));
  }

  Entry<R> start(Set<String> missing) {
    Entry<R> entry = new Entry<>(starter.apply(missing));
    byMissing.put(missing, entry);
    return entry;
  }

  /**
   * Stops runs until few enough are going. Those that are held up go first, and then the newest,
   * which have done the least.
   */
  void trim(Predicate<Entry<R>> needed, Predicate<Entry<R>> heldUp) {
    List<Entry<R>> going = all().reversed().stream().filter(Entry::isGoing).toList();
    going.stream()
        .filter(needed.negate())
        .sorted(Comparator.comparing(entry -> !heldUp.test(entry)))
        .limit(Math.max(0, going.size() - MOST_GOING))
        .forEach(this::drop);
  }

  void cancelAll() {
    all().forEach(this::drop);
  }

  private void drop(Entry<R> entry) {
    byMissing.remove(entry.missing);
    entry.run.cancel();
  }

  private static boolean answersWithin(Entry<?> entry, Set<String> missing) {
    return entry.hasAnswer() && missing.containsAll(entry.missing);
  }
}
