package org.halvern.site.state;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.halvern.ledger.SiteReport;
import org.halvern.site.proto.SiteCheckpoint;
import org.halvern.site.proto.Verdict;

/**
 * A running hash of what the log's entries came to, at each of the latest changes. A mark shows
 * that two replicas hold the same entries, and this that they did the same with them. It is part of
 * the stored format, since the ledger keeps it. One thread adds to it, and any may read it.
 */
final class VerdictHashes {
  /** A later hash covers all earlier ones, so these need only reach back to the ledger's newest. */
  private static final int KEPT = 1 << 14;

  private static final int SAVED = 1 << 10;

  private final LongArrayList positions = new LongArrayList();
  private final LongArrayList hashes = new LongArrayList();

  VerdictHashes(SiteCheckpoint saved) {
    saved.getChangedAtList().forEach(positions::add);
    saved.getVerdictHashesList().forEach(hashes::add);
  }

  synchronized boolean isEmpty() {
    return positions.isEmpty();
  }

  /**
   * For an entry or a checkpoint of release 0.6 or earlier. Replicas replay different stretches of
   * those, so the hash starts anew from the totals.
   */
  void startAt(SiteReport totals, long patientOrder) {
    add(totals.position(), hasherOf(totals, patientOrder));
  }

  synchronized void extend(SiteReport totals, long patientOrder, List<Verdict> verdicts) {
    Hasher hasher =
        hasherOf(totals, patientOrder)
            .putLong(hashes.get(hashes.size() - 1))
            .putLong(totals.position());
    for (Verdict verdict : verdicts) {
      // The words of a refusal may change with the release.
      hasher
          .putInt(verdict.getKindCase().getNumber())
          .putLong(verdict.getStored())
          .putLong(verdict.getRemoved())
          .putLong(verdict.getPartStamp());
    }
    add(totals.position(), hasher);
  }

  private static Hasher hasherOf(SiteReport totals, long patientOrder) {
    return Hashing.murmur3_128()
        .newHasher()
        .putInt(totals.patientCount())
        .putLong(totals.noteCount())
        .putLong(totals.rowsChanged())
        .putLong(patientOrder);
  }

  private synchronized void add(long position, Hasher hasher) {
    if (positions.size() == 2 * KEPT) {
      positions.removeRange(0, KEPT);
      hashes.removeRange(0, KEPT);
    }
    positions.add(position);
    hashes.add(hasher.hash().asLong() | 1); // Zero stands for none.
  }

  /** For a position that is applied. Empty if it is too long ago. */
  synchronized OptionalLong at(long position) {
    int found = Arrays.binarySearch(positions.buffer, 0, positions.size(), position);
    int last = found >= 0 ? found : -found - 2;
    return last < 0 ? OptionalLong.empty() : OptionalLong.of(hashes.get(last));
  }

  synchronized void saveTo(SiteCheckpoint.Builder checkpoint) {
    for (int at = Math.max(0, positions.size() - SAVED); at < positions.size(); at++) {
      checkpoint.addChangedAt(positions.get(at)).addVerdictHashes(hashes.get(at));
    }
  }
}
