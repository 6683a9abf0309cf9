package org.halvern.gateway.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.halvern.gateway.sites.Conversation;
import org.halvern.gateway.sites.SiteWatch;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Gets the best answer that the sites allow by the deadline.
 *
 * <p>A slow site must be awaited to the end, yet the answer without it takes rounds of its own and
 * is due at the same moment. So up to two runs exist at once:
 *
 * <ul>
 *   <li>The <em>hopeful</em> run omits only the sites known to be down. It is replaced when a site
 *       that it needs goes down, or one that it omits comes back.
 *   <li>The <em>fallback</em> also omits the sites that have stalled the hopeful run. Its result is
 *       given only at the deadline.
 * </ul>
 *
 * <p>Every run is right for its own set of missing sites, so timing picks among true answers.
 */
public final class Supervisor<R> {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(40);

  /** Longer than the RPC client's pause between dials, so that a fresh dial has been refused. */
  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(70);

  /** How long a down site that neither refuses nor answers gets to show that it is back. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(700);

  /** A result, and the sites that it does without. */
  public record Outcome<R>(R result, Set<String> missingSites) {}

  private final SiteWatch watch;
  private final Set<String> sites;

  /** Sites that have been retired, or have lost the version. */
  private final Set<String> gone;

  private final long deadlineNanos;
  private final long shortestStallNanos;
  private final Function<Set<String>, Run<R>> starter;
  private Run<R> hopeful;
  private long hopefulSince;
  private @Nullable Run<R> fallback;

  /** The fullest answer of the runs that have been replaced. It is as true as it was. */
  private @Nullable Outcome<R> inHand;

  private Supervisor(
      SiteWatch watch,
      Set<String> sites,
      Set<String> retired,
      long deadlineNanos,
      Function<Set<String>, Run<R>> starter) {
    this.watch = watch;
    this.sites = sites;
    this.gone = new TreeSet<>(retired);
    this.deadlineNanos = deadlineNanos;
    this.starter = starter;
    this.hopefulSince = System.nanoTime();
    this.shortestStallNanos = (deadlineNanos - hopefulSince) / 6;
    this.hopeful = starter.apply(Sets.union(retired, watch.downAmong(sites)).immutableCopy());
  }

  /**
   * Blocks until there is an answer, and leaves no run going.
   *
   * @param retired those of the sites that are missing for good
   * @param starter starts a run that does without the given sites
   * @param abandoned whether the client has left; asked now and then, on this thread
   */
  public static <R> Outcome<R> answer(
      SiteWatch watch,
      Set<String> sites,
      Set<String> retired,
      long deadlineNanos,
      Function<Set<String>, Run<R>> starter,
      BooleanSupplier abandoned)
      throws InterruptedException {
    Supervisor<R> supervisor = new Supervisor<>(watch, sites, retired, deadlineNanos, starter);
    try {
      return supervisor.supervise(abandoned);
    } finally {
      supervisor.hopeful.cancel();
      supervisor.replaceFallback(null);
    }
  }

  private Outcome<R> supervise(BooleanSupplier abandoned) throws InterruptedException {
    while (true) {
      Set<String> doubted = Sets.difference(hopeful.missingSites(), gone);
      watch.recheck(doubted);
      pause();
      long now = System.nanoTime();
      if (now - deadlineNanos >= 0) {
        return atDeadline();
      }
      if (hopeful.result().isDone()) {
        Outcome<R> outcome = outcome(hopeful);
        if (areStillDown(doubted, now)) {
          return outcome;
        }
      }
      if (abandoned.getAsBoolean()) {
        throw new CancellationException();
      }
      failIfFallbackWasRefused();
      followHealth(now);
      prepareForStalls(now);
    }
  }

  private void pause() throws InterruptedException {
    long nanos = Math.min(TICK_NANOS, deadlineNanos - System.nanoTime());
    if (!hopeful.result().isDone()) {
      Background.await(hopeful.result(), nanos);
    } else if (!gone.containsAll(hopeful.missingSites())) {
      NANOSECONDS.sleep(nanos);
    }
  }

  /** The hopeful run needs all the sites that the fallback does, so it would be refused as well. */
  private void failIfFallbackWasRefused() {
    if (fallback != null
        && fallback.result().state() == Future.State.FAILED
        && fallback.result().exceptionNow() instanceof Refusal refusal
        && refusal.kind() != Refusal.Kind.UNAVAILABLE) {
      throw refusal;
    }
  }

  private boolean areStillDown(Set<String> doubted, long now) {
    return watch.unreachableSince(doubted, hopefulSince + REDIAL_NANOS)
        || (now - hopefulSince > GRACE_NANOS && watch.downAmong(doubted).containsAll(doubted));
  }

  private void followHealth(long now) {
    Map<String, Long> waits = hopeful.waits();
    gone.addAll(Maps.filterValues(waits, nanos -> nanos == Conversation.IN_VAIN).keySet());
    Set<String> down = Sets.union(gone, watch.downAmong(sites)).immutableCopy();
    Run<R> previous = hopeful;
    if (!down.containsAll(previous.missingSites())) {
      hopeful = starter.apply(down);
      // A finished fallback is in hand either way, so the fuller run may as well go on.
      if (fallback != null
          && !fallback.result().isDone()
          && fallback.missingSites().containsAll(previous.missingSites())) {
        retire(previous);
      } else {
        replaceFallback(previous);
      }
    } else if (!Collections.disjoint(waits.keySet(), down)) {
      previous.cancel();
      if (fallback != null && fallback.missingSites().equals(down)) {
        hopeful = fallback;
        fallback = null;
      } else {
        hopeful = starter.apply(down);
      }
    } else {
      return;
    }
    hopefulSince = now;
  }

  /**
   * A site has stalled a run once it has been awaited for two thirds as long as is left. With 9 s
   * in all, that is after 3.6 s in the first round, and sooner in later ones, but never so soon
   * that a healthy site would be blamed for a call that is merely under way.
   */
  private void prepareForStalls(long now) {
    Run<R> lastResort = fallback == null ? hopeful : fallback;
    long limitNanos = Math.max(shortestStallNanos, (deadlineNanos - now) * 2 / 3);
    Set<String> missing = new TreeSet<>(lastResort.missingSites());
    lastResort
        .waits()
        .forEach(
            (site, waitedNanos) -> {
              if (waitedNanos > limitNanos) {
                missing.add(site);
              }
            });
    if (missing.size() > lastResort.missingSites().size()) {
      replaceFallback(starter.apply(missing));
    }
  }

  private Outcome<R> atDeadline() {
    if (hopeful.result().state() == Future.State.SUCCESS) {
      return outcome(hopeful);
    }
    replaceFallback(null);
    if (inHand != null) {
      return inHand;
    }
    throw new Refusal(
        Refusal.Kind.UNAVAILABLE,
        "the query did not finish within its time limit; narrow it, or raise \"timeoutMs\"");
  }

  private void replaceFallback(@Nullable Run<R> next) {
    if (fallback != null) {
      retire(fallback);
    }
    fallback = next;
  }

  private void retire(Run<R> run) {
    if (run.result().state() == Future.State.SUCCESS
        && (inHand == null || run.missingSites().size() <= inHand.missingSites().size())) {
      inHand = outcome(run);
    }
    run.cancel();
  }

  private static <R> Outcome<R> outcome(Run<R> run) {
    return new Outcome<>(run.result().join(), run.missingSites());
  }
}
