package org.halvern.match.site;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.halvern.match.wire.Request;
import org.halvern.model.ErrorCode;
import org.halvern.model.RangeLists;
import org.halvern.model.Ranges;
import org.halvern.model.Refusal;

/** The range and rank of each of a site's patients. It only grows, and is safe for many threads. */
public final class SitePatients {
  private static final int MASKS_KEPT = 64;

  private final RangeLists ordinals = new RangeLists();
  private final RankRuns.Builder ranks = new RankRuns.Builder();
  private final Cache<Integer, Mask> masks =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MASKS_KEPT).build();

  @SuppressWarnings("ArrayRecordComponent") // Masks are never compared.
  private record Mask(int patientCount, long[] bits) {}

  /**
   * Adds those of the first {@code patientCount} patients that it lacks.
   *
   * @param names by ordinal
   */
  public synchronized void catchUp(int patientCount, IntFunction<byte[]> names) {
    for (int ordinal = ordinals.size(); ordinal < patientCount; ordinal++) {
      int range = Ranges.of(names.apply(ordinal));
      ranks.add(ordinal, range, ordinals.add(range, ordinal));
    }
  }

  /** See {@link RangeLists.View#order}. */
  public long orderOf(int patientCount) {
    return ordinals.view(patientCount).order();
  }

  synchronized Scope scope(Request request) {
    RangeLists.View view = ordinals.view(request.patientCount());
    Objects.checkFromToIndex(request.fromRange(), request.toRange(), Ranges.COUNT);
    if (view.digest(request.fromRange(), request.toRange()) != request.ranksDigest()) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE, "the gateway's directory and this replica's patients differ");
    }
    return new Scope(
        view,
        ranks.build(),
        request.fromRange(),
        request.toRange(),
        mask(view, request.fromRange(), request.toRange()));
  }

  /** It may hold later patients too. */
  private long[] mask(RangeLists.View view, int fromRange, int toRange) {
    int key = fromRange * (Ranges.COUNT + 1) + toRange;
    Mask known = Objects.requireNonNullElse(masks.getIfPresent(key), new Mask(0, new long[0]));
    if (known.patientCount() >= view.patientCount()) {
      return known.bits();
    }
    long[] bits = Arrays.copyOf(known.bits(), Math.ceilDiv(view.patientCount(), Long.SIZE));
    for (int ordinal = known.patientCount(); ordinal < view.patientCount(); ordinal++) {
      int range = view.ranges()[ordinal] & 0xff;
      bits[ordinal >>> 6] |= (range >= fromRange && range < toRange ? 1L : 0L) << ordinal;
    }
    masks.put(key, new Mask(view.patientCount(), bits));
    return bits;
  }
}
