package org.halvern.storage.ids;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.halvern.model.Background;
import org.halvern.storage.codec.KeyIndex;
import org.halvern.storage.segment.Segment;

/** Finds the ids that a new segment shares with others. Any number of joins may run at once. */
public final class IdJoin {
  /** A lookup in a segment costs about as much as adding this many keys to a group. */
  private static final int KEYS_PER_LOOKUP = 8;

  /** Receives two rows with the same id. */
  @FunctionalInterface
  public interface Match {
    void found(int newRow, Segment stored, int storedRow);
  }

  private IdJoin() {}

  /** Puts the others in groups first, unless that would cost more than it saves. */
  public static void join(Segment added, List<Segment> stored, IdGroups groups, Match match) {
    if (stored.isEmpty()) {
      return;
    }
    List<Segment> ungrouped = IdGroups.ungrouped(stored);
    if ((long) added.rows * ungrouped.size() * KEYS_PER_LOOKUP > IdGroups.rowsOf(ungrouped)) {
      groups.cover(stored);
    }
    try (var lookup = new IdLookup(stored)) {
      lookup.ungrouped().forEach(segment -> joinDirectly(added, segment, match));
      var candidates = new KeyCandidates(added, match);
      KeyIndex.Scan scan = added.idIndex.new Scan();
      for (int count = scan.next(); count > 0; count = scan.next()) {
        lookup.forEachGroupedWith(added.idIndex, scan.entries(), count, candidates);
        Background.giveWay();
      }
      candidates.flush();
    }
  }

  /** Joins two segments by looking the smaller one's keys up in the larger. */
  public static void joinDirectly(Segment added, Segment stored, Match match) {
    joinWhile(() -> true, added, stored, match);
  }

  /** Likewise, but gives up soon after no more matches are wanted. */
  public static void joinWhile(BooleanSupplier wanted, Segment added, Segment stored, Match match) {
    boolean swap = stored.rows < added.rows;
    Segment smaller = swap ? stored : added;
    var matches = new KeyMatches(added, stored, match);
    KeyIndex larger = (swap ? added : stored).idIndex;
    int readings = smaller.idIndex.readingsOfAKey(larger.lackingBits());
    KeyIndex.Scan scan = smaller.idIndex.new Scan();
    for (int count = scan.next(); count > 0 && wanted.getAsBoolean(); count = scan.next()) {
      for (int i = 0; i < count; i++) {
        int row = KeyIndex.rowOf(scan.entries()[i]);
        for (int reading = 0; reading < readings; reading++) {
          larger.find(
              KeyIndex.keyOf(scan.entries()[i]) + reading,
              other -> matches.add(swap ? other : row, swap ? row : other));
        }
      }
    }
    matches.flush();
  }
}
