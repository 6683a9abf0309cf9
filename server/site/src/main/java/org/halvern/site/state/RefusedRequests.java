package org.halvern.site.state;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.halvern.site.proto.RefusalStep;
import org.halvern.site.proto.RefusedRequestsState;
import org.halvern.site.proto.Verdict;

/**
 * Keeps a request that got 409 from being saved by a copy that was still on its way. All copies
 * share a number, which is 0 in the entries of earlier releases. The log counts the time, so no
 * wall clock can shorten it (journal/a-refusal-is-final.md). One thread changes this; any may read.
 */
public final class RefusedRequests {
  /** A leader ends a period once it has watched it for this long. */
  public static final Duration PERIOD = Duration.ofMinutes(10);

  /** They take 8 bytes each. */
  public static final int MOST = 1_000_000;

  static final long PERIODS_IN_A_DAY = Duration.ofDays(1).dividedBy(PERIOD);
  static final Verdict REFUSED_BEFORE =
      Verdict.newBuilder()
          .setConflict(
              "an earlier copy of this request was refused, and that holds for a day."
                  + " A new Idempotency-Key makes it a new request")
          .build();

  private static final int MOST_UNPACKED = 1 << 14;
  private static final int REMEMBERED_LOADS = 4096;

  private record Packed(
      long period, @SuppressWarnings("ArrayRecordComponent") long[] sortedRequests) {}

  private final Deque<Packed> packed = new ArrayDeque<>();
  private final Set<Long> unpacked = new HashSet<>();

  /** By request, where the latest loads counted. */
  private final SequencedMap<Long, Long> savedLoads = new LinkedHashMap<>();

  private long period;
  private int count;

  RefusedRequests(RefusedRequestsState saved) {
    period = saved.getPeriod();
    for (var each : saved.getPeriodsList()) {
      packed.add(new Packed(each.getPeriod(), Longs.toArray(each.getRequestsList())));
      count += each.getRequestsCount();
    }
    saved.getSavedLoadsList().forEach(load -> savedLoads.put(load.getRequest(), load.getAt()));
  }

  public synchronized long period() {
    return period;
  }

  public synchronized boolean isEmpty() {
    return count == 0;
  }

  synchronized boolean has(long request) {
    return count > 0
        && (unpacked.contains(request)
            || packed.stream().anyMatch(p -> Arrays.binarySearch(p.sortedRequests, request) >= 0));
  }

  /** Makes a conflict final, or marks it as one that there is no room to remember. */
  synchronized Verdict remember(long request, Verdict conflict) {
    if (request == 0 || has(request)) {
      return conflict;
    } else if (count >= MOST) {
      return conflict.toBuilder().setNotRemembered(true).build();
    }
    unpacked.add(request);
    count++;
    if (unpacked.size() == MOST_UNPACKED) {
      pack();
    }
    return conflict;
  }

  synchronized void noteSavedLoad(long stamp, long request) {
    if (request != 0) {
      savedLoads.putLast(request, stamp);
      if (savedLoads.size() > REMEMBERED_LOADS) {
        savedLoads.pollFirstEntry();
      }
    }
  }

  synchronized Verdict apply(RefusalStep step) {
    if (step.hasLoad()) {
      long request = step.getLoad().getRequest();
      return savedLoads.getOrDefault(request, 0L) > step.getLoad().getAt()
          ? WriteApplier.tryAgain("another copy of the load was saved meanwhile; send it again")
          : remember(request, REFUSED_BEFORE);
    }
    if (step.getEndsPeriod() == period) {
      pack();
      period++;
      // A request of the period's last moment has now been kept for a whole day.
      while (!packed.isEmpty() && packed.getFirst().period < period - PERIODS_IN_A_DAY) {
        count -= packed.removeFirst().sortedRequests.length;
      }
    }
    return Verdict.getDefaultInstance();
  }

  private void pack() {
    if (!unpacked.isEmpty()) {
      packed.add(new Packed(period, unpacked.stream().mapToLong(each -> each).sorted().toArray()));
      unpacked.clear();
    }
  }

  /** The same on every replica, whenever it has packed its requests. */
  synchronized RefusedRequestsState toSaved() {
    pack();
    var byPeriod = new TreeMap<Long, long[]>();
    packed.forEach(each -> byPeriod.merge(each.period, each.sortedRequests, RefusedRequests::join));
    packed.clear();
    RefusedRequestsState.Builder saved = RefusedRequestsState.newBuilder().setPeriod(period);
    byPeriod.forEach(
        (number, requests) -> {
          packed.add(new Packed(number, requests));
          saved.addPeriodsBuilder().setPeriod(number).addAllRequests(Longs.asList(requests));
        });
    savedLoads.forEach((request, at) -> saved.addSavedLoadsBuilder().setRequest(request).setAt(at));
    return saved.build();
  }

  private static long[] join(long[] some, long[] more) {
    long[] all = Longs.concat(some, more);
    Arrays.sort(all);
    return all;
  }
}
