package org.halvern.ledger.state;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.ledger.wire.Cut;
import org.halvern.ledger.wire.Genesis;
import org.halvern.model.Refusal;

/**
 * Writes and reads snapshot ids: the sequence, a dash, 16 hex digits of chain hash and 8 of a check
 * keyed by the network. The check tells an expired id from one never issued, with nothing stored.
 */
final class SnapshotIds {
  private static final Pattern FORM = Pattern.compile("([0-9]{1,18})-([0-9a-f]{16})[0-9a-f]{8}");

  private final HashFunction keyed;

  SnapshotIds(Genesis genesis) {
    keyed = Hashing.sipHash24(genesis.getKey0(), genesis.getKey1());
  }

  /** Tells this ledger from one that was founded apart from it, and gives no key away. */
  long ledgerId() {
    return keyed.hashUnencodedChars("ledger id").asLong();
  }

  /** The hash that ties a snapshot to every earlier one. */
  long chain(long previousHash, Cut cut, String vocabulary) {
    // Fed field by field: protobuf does not promise the same bytes from every release.
    var hasher = keyed.newHasher().putLong(previousHash).putLong(cut.getSequence());
    for (var version : cut.getVersionsList()) {
      hasher.putInt(version.getSite().length()).putUnencodedChars(version.getSite());
      hasher.putLong(version.getVersion()).putInt(version.getPatientCount());
      hasher.putLong(version.getPoint().getPosition()).putLong(version.getPoint().getHash());
      hasher.putInt(version.getWaitingPartsCount());
      version.getWaitingPartsList().forEach(hasher::putLong);
    }
    if (cut.getRules() > 0) {
      hasher.putInt(cut.getRules()).putUnencodedChars(vocabulary);
      for (var version : cut.getVersionsList()) {
        hasher.putInt(version.getHistory()).putBoolean(version.getUnknown());
        hasher.putInt(version.getReleasedPartsCount());
        version.getReleasedPartsList().forEach(hasher::putLong);
      }
    }
    if (cut.getWhoWasHidden() != 0) {
      hasher.putLong(cut.getWhoWasHidden());
    }
    if (cut.getDay() > 0) {
      hasher.putInt(cut.getDay());
    }
    return hasher.putLong(cut.getVocabularyVersion()).hash().asLong();
  }

  String of(Cut cut) {
    return of(cut.getSequence(), cut.getChainHash());
  }

  /** The sequence of an id that this network issued. */
  long sequenceOf(String id) {
    Matcher parts = FORM.matcher(id);
    if (parts.matches()) {
      long sequence = Long.parseLong(parts.group(1));
      if (of(sequence, HexFormat.fromHexDigitsToLong(parts.group(2))).equals(id)) {
        return sequence;
      }
    }
    throw unknown();
  }

  static Refusal unknown() {
    return new Refusal(
        Refusal.Kind.NOT_FOUND,
        "this network has no snapshot with that id; copy it whole from an earlier answer. One from"
            + " before a rebuild of the ledger may be lost");
  }

  private String of(long sequence, long chainHash) {
    int check = keyed.newHasher().putLong(sequence).putLong(chainHash).hash().asInt();
    return sequence
        + "-"
        + HexFormat.of().toHexDigits(chainHash)
        + HexFormat.of().toHexDigits(check);
  }
}
