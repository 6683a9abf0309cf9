package org.halvern.storage.read;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;

/** A hash of all that a live event says, which is the same in every process. */
public final class EventHash {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private EventHash() {}

  public static long of(Event event) {
    Details details = event.details();
    End end = details.end();
    HashStream64 hash = HASHER.hashStream();
    hash.putString(event.id()).putLong(event.revision()).putString(event.patient());
    hash.putString(event.code()).putLong(event.time()).putString(event.unit());
    hash.putLong(Double.doubleToLongBits(event.value()));
    hash.putString(details.bound().kind().name()).putDouble(details.bound().upper());
    hash.putInt(details.dayShift()).putBoolean(details.dateAlone()).putBoolean(end != null);
    if (end != null) {
      hash.putLong(end.time()).putInt(end.dayShift()).putBoolean(end.dateAlone());
    }
    if (details.offset() != 0 || (end != null && end.offset() != 0)) {
      hash.putInt(details.offset()).putInt(end == null ? 0 : end.offset());
    }
    hash.putString(details.visit()).putString(details.source()).putInt(details.tags().size());
    details.tags().forEach((key, value) -> hash.putString(key).putString(value));
    details.rowCodes().forEach(hash::putString);
    return hash.getAsLong();
  }
}
