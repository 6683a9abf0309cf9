package org.halvern.ledger.state;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.halvern.ledger.wire.Result;
import org.halvern.model.ErrorCode;

/**
 * Gives a repeated request its first result. Results are kept for one to two days of the ledger's
 * age, while a client repeats a request only for seconds.
 */
final class RecentRequests {
  private static final long PERIOD_MILLIS = 86_400_000;
  private static final byte[] PERIOD = KeySpace.HEAD.key("request period");

  private final Store store;
  private final BooleanSupplier keepsPassingRefusals;

  /**
   * @param keepsPassingRefusals true for the entries of releases up to 0.4.0
   */
  RecentRequests(Store store, BooleanSupplier keepsPassingRefusals) {
    this.keepsPassingRefusals = keepsPassingRefusals;
    this.store = store;
  }

  Result once(ByteString requestId, long ageMillis, Supplier<Result> action) {
    long period = ageMillis / PERIOD_MILLIS + 1;
    if (period != store.getLong(PERIOD)) {
      store.deleteRange(KeySpace.REQUESTS.start(), KeySpace.REQUESTS.key(period - 1));
      store.putLong(PERIOD, period);
    }
    for (long p = period - 1; p <= period; p++) {
      Result earlier = store.get(key(p, requestId), Result.parser());
      if (earlier != null && isFinal(earlier)) {
        return earlier;
      }
    }
    Result result = action.get();
    if (isFinal(result)) {
      store.put(key(period, requestId), result);
    }
    return result;
  }

  private boolean isFinal(Result result) {
    return !result.hasRefused()
        || keepsPassingRefusals.getAsBoolean()
        || ErrorCode.valueOf(result.getRefused().getKind()).retry() == ErrorCode.Retry.NEVER;
  }

  private static byte[] key(long period, ByteString requestId) {
    return Bytes.concat(KeySpace.REQUESTS.key(period), requestId.toByteArray());
  }
}
