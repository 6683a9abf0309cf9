package org.halvern.gateway.sites;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes that a gateway's heavy queries have on their way. A round that asked for all of
 * its tens of megabytes at once would fill the gateway's link, and light replies would queue behind
 * them, whatever connection they used.
 */
final class BulkWindow {
  /** An eighth of a second at 1 Gbit/s, of which the round trip and the sites' work take most. */
  static final long BYTES = 16_000_000;

  /** A call that takes longer is waiting for something other than the link, such as a far site. */
  static final long LEASE_NANOS = MILLISECONDS.toNanos(100);

  private static final int KINDS_KEPT = 256;

  /** Rounds are served in turn, so that one is stitched while the next is under way. */
  private final SequencedSet<Object> line = new LinkedHashSet<>();

  private final SequencedSet<Lease> leases = new LinkedHashSet<>();
  private long leasedBytes;
  private final LoadingCache<String, Growth> growths =
      CacheBuilder.newBuilder().maximumSize(KINDS_KEPT).build(CacheLoader.from(Growth::new));

  Growth growthOf(String kind) {
    return growths.getUnchecked(kind);
  }

  /** Room for one call, or null if the round must try again. It is in line until it leaves. */
  synchronized @Nullable Lease tryTake(Object round, long bytes, long now) {
    line.add(round);
    while (!leases.isEmpty() && now - leases.getFirst().takenNanos > LEASE_NANOS) {
      leases.getFirst().end();
    }
    if (!line.getFirst().equals(round) || (leasedBytes > 0 && leasedBytes + bytes > BYTES)) {
      return null;
    }
    Lease lease = new Lease(bytes, now);
    leases.add(lease);
    leasedBytes += bytes;
    return lease;
  }

  synchronized void leave(Object round) {
    line.remove(round);
  }

  /** How much larger replies are than their requests: a guess, which the first few outweigh. */
  static final class Growth {
    private long requestBytes = 1_000;
    private long replyBytes = 6_000;

    synchronized void note(long request, long reply) {
      requestBytes += request;
      replyBytes += reply;
    }

    synchronized long expectedReply(long request) {
      return request * replyBytes / requestBytes;
    }
  }

  final class Lease {
    private final long bytes;
    private final long takenNanos;

    private Lease(long bytes, long takenNanos) {
      this.bytes = bytes;
      this.takenNanos = takenNanos;
    }

    /** Harmless if repeated. */
    void end() {
      synchronized (BulkWindow.this) {
        leasedBytes -= leases.remove(this) ? bytes : 0;
      }
    }
  }
}
