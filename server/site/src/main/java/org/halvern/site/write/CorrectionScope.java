package org.halvern.site.write;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.LongStream;
import org.halvern.model.Event;
import org.halvern.site.proto.CorrectionPart;

/** A correction that spans sites, as each of its parts names it. */
public record CorrectionScope(String id, ImmutableSortedSet<String> sites) {
  /** Repeats of a part are equal, whatever the order of their events. */
  CorrectionPart partWith(LongStream eventHashes) {
    long contentHash = eventHashes.distinct().sum();
    return CorrectionPart.newBuilder()
        .setCorrectionId(id)
        .addAllSites(sites)
        .setContentHash(contentHash)
        .build();
  }

  /** Sites and the ledger keep these hashes for good, so this must never change. */
  public static long hash(Event event) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (String text : List.of(event.id(), event.patient(), event.code(), event.unit())) {
      hasher.putInt(text.length()).putString(text, StandardCharsets.UTF_8);
    }
    return hasher
        .putLong(event.revision())
        .putBoolean(event.deleted())
        .putLong(event.time())
        .putLong(Double.doubleToLongBits(event.value()))
        .putBytes(event.details().contentBytes())
        .hash()
        .asLong();
  }
}
