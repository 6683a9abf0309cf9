package org.halvern.storage.ids;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.Background;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.segment.Segment;

/**
 * The keys of a new segment that stored ones may have. Each costs a read of the disk, so they are
 * checked a stored segment to a thread, and in the order of its file.
 */
final class KeyCandidates implements IdLookup.Candidate {
  private static final int MAX_PENDING = 1 << 20;

  /** Fewer do not repay a thread. */
  private static final int FEW = 1 << 10;

  /**
   * @param pairs a new row and then a stored one, for those whose ids are equal
   */
  private record InSegment(Segment stored, LongArrayList entries, IntArrayList pairs) {}

  private final Segment added;
  private final IdJoin.Match match;
  private final Map<Segment, InSegment> pending = new LinkedHashMap<>();
  private int count;

  KeyCandidates(Segment added, IdJoin.Match match) {
    this.added = added;
    this.match = match;
  }

  @Override
  public void found(long entry, Segment stored) {
    pending
        .computeIfAbsent(stored, in -> new InSegment(in, new LongArrayList(), new IntArrayList()))
        .entries
        .add(entry);
    if (++count == MAX_PENDING) {
      flush();
    }
  }

  /** Passes on the matches, on this thread. */
  void flush() {
    List<InSegment> all = List.copyOf(pending.values());
    if (count < FEW) {
      all.forEach(this::check);
    } else {
      Background.current().forEach("check-ids", all.size(), piece -> check(all.get(piece)));
    }
    pending.clear();
    count = 0;
    for (InSegment in : all) {
      for (int at = 0; at < in.pairs.size(); at += 2) {
        match.found(in.pairs.get(at), in.stored, in.pairs.get(at + 1));
      }
    }
  }

  private void check(InSegment in) {
    var matches =
        new KeyMatches(added, in.stored, (row, _, storedRow) -> in.pairs.add(row, storedRow));
    for (int at = 0; at < in.entries.size(); at++) {
      long entry = in.entries.get(at);
      in.stored.idIndex.find(KeyIndex.keyOf(entry), row -> matches.add(KeyIndex.rowOf(entry), row));
      if (at % FEW == 0) {
        Background.giveWay();
      }
    }
    matches.flush();
  }
}
