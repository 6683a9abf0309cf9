package org.halvern.match.site;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Timelines;

/**
 * Tells a batch's events apart without keeping them, since one with many tags takes kilobytes.
 *
 * @param visit see {@link Timelines.Row#visit}. The event's own may be blank, depending on where in
 *     the store it lies.
 * @param rest 128 bits of all else but its id, revision and patient
 */
record Fingerprint(int lane, long time, long visit, HashCode rest) {
  static Fingerprint of(int lane, Event event, long visit) {
    Details details = event.details();
    Hasher hasher = Hashing.murmur3_128().newHasher();
    put(hasher, event.code());
    put(hasher, event.unit());
    put(hasher, details.source());
    put(hasher, details.bound().kind().name());
    hasher.putLong(Double.doubleToLongBits(event.value()));
    hasher.putLong(Double.doubleToLongBits(details.bound().upper()));
    hasher.putInt(details.dayShift()).putBoolean(details.dateAlone()).putInt(details.offset());
    hasher.putInt(details.tags().size());
    details.tags().keySet().forEach(key -> put(hasher, key));
    details.tags().values().forEach(value -> put(hasher, value));
    hasher.putInt(details.rowCodes().size());
    details.rowCodes().forEach(code -> put(hasher, code));
    End end = details.end();
    if (end != null) {
      hasher.putLong(end.time()).putInt(end.dayShift());
      hasher.putBoolean(end.dateAlone()).putInt(end.offset());
    }
    return new Fingerprint(lane, event.time(), visit, hasher.hash());
  }

  private static void put(Hasher hasher, String text) {
    hasher.putInt(text.length()).putUnencodedChars(text);
  }
}
