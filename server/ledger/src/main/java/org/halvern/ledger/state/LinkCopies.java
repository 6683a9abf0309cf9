package org.halvern.ledger.state;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.halvern.ledger.wire.ChangeLinks;
import org.halvern.ledger.wire.MergedPair;
import org.halvern.ledger.wire.MergedPairs;
import org.halvern.ledger.wire.MergesAtLoss;
import org.halvern.model.Refusal;

/** What each site last said of its linked records, for the time when it is down or retired. */
public final class LinkCopies {
  /**
   * @param generation how many changes it has had
   */
  public record Copy(long generation, MergedPairs links) {}

  private static final String KEPT = "kept";
  private static final String LOST = "lost";
  private static final String RENAMED_BEFORE_LOSS = "renamed before a loss";

  /** Those of the lost merges that a recovering site is to take back, as sure as they were. */
  private static final String DUE = "due";

  /** The number of the last loss at which the copy had all of a recovering site's merges. */
  private static final String WHOLE_AT = "whole at loss";

  /** Only entries of format 7 write these two, so that replicas of release 0.5.0 stay alike. */
  private static final String PARTED = "parted";

  private static final String PARTED_BEFORE_LOSS = "parted before a loss";

  private final Store store;
  private final boolean keepsPartings;

  LinkCopies(Store store, boolean keepsPartings) {
    this.store = store;
    this.keepsPartings = keepsPartings;
  }

  Copy of(String site) {
    MergedPairs.Builder links = MergedPairs.newBuilder().addAllPairs(pairs(site, KEPT));
    byte[] renamed = store.get(key(site, "renamed"));
    if (renamed != null) {
      links.setRenamed(ByteString.copyFrom(renamed));
    }
    return new Copy(store.getLong(key(site, "generation")), links.build());
  }

  /** The merges that the site had when a loss was accepted, and has not told of since. */
  List<MergedPair> lostBy(String site) {
    return pairs(site, LOST);
  }

  boolean hasAnyOf(String site) {
    return hasPairs(site, KEPT)
        || hasPairs(site, LOST)
        || !bits(key(site, "renamed")).isEmpty()
        || !renamedBeforeLoss(site).isEmpty();
  }

  /**
   * Drops what only release 0.5.0 kept of a site, and says whether a restore had undone merges,
   * partings or a change of ids there that no load has repeated.
   */
  boolean dropPartings(String site) {
    BitSet lostRenamings = renamedBeforeLoss(site);
    lostRenamings.andNot(bits(key(site, "renamed")));
    boolean isUnrepaired =
        hasPairs(site, LOST) || hasPairs(site, PARTED_BEFORE_LOSS) || !lostRenamings.isEmpty();
    for (String kind : List.of(PARTED, PARTED_BEFORE_LOSS)) {
      pairs(site, kind).forEach(pair -> store.delete(key(site, kind, pair)));
    }
    return isUnrepaired;
  }

  /** Takes the merges that the heir has too out of a site's copy. */
  void leaveTo(String heir, String site) {
    pairs(heir, KEPT).forEach(pair -> store.delete(key(site, KEPT, pair)));
  }

  /** Refuses every change that was worked out before now. */
  void outdate(String site, long leastGeneration) {
    byte[] key = key(site, "generation");
    store.putLong(key, Math.max(store.getLong(key) + 1, leastGeneration));
  }

  /** The ordinals of the patients whose ids had changed when a loss was accepted. */
  BitSet renamedBeforeLoss(String site) {
    return bits(key(site, RENAMED_BEFORE_LOSS));
  }

  private BitSet bits(byte[] key) {
    return BitSet.valueOf(Objects.requireNonNullElse(store.get(key), new byte[0]));
  }

  boolean wasWholeAt(String site, int loss) {
    return loss > 0 && store.getLong(key(site, WHOLE_AT)) == loss;
  }

  /** For a site that takes the copy's merges in place of its backup's. Before {@link #noteLoss}. */
  void noteWholeAt(String site, int loss) {
    store.putLong(key(site, WHOLE_AT), loss);
    pairs(site, KEPT).forEach(pair -> store.put(key(site, DUE, unsure(pair)), pair));
  }

  void dropDue(String site) {
    pairs(site, DUE).forEach(pair -> store.delete(key(site, DUE, unsure(pair))));
  }

  MergesAtLoss atLoss(String site, int loss) {
    return MergesAtLoss.newBuilder()
        .setLoss(loss)
        .addAllKnown(pairs(site, KEPT))
        .addAllKnown(pairs(site, LOST))
        .addAllDue(pairs(site, DUE))
        .build();
  }

  /** The load that would part them may never come, so they are unsure from now on. */
  void noteLoss(String site) {
    for (MergedPair pair : pairs(site, KEPT)) {
      store.delete(key(site, KEPT, pair));
      store.put(key(site, LOST, unsure(pair)), unsure(pair));
    }
    for (MergedPair pair : pairs(site, PARTED)) {
      store.delete(key(site, PARTED, pair));
      store.put(key(site, PARTED_BEFORE_LOSS, pair), pair);
    }
    BitSet renamed = bits(key(site, "renamed"));
    if (!renamed.isEmpty()) {
      renamed.or(renamedBeforeLoss(site));
      store.put(key(site, RENAMED_BEFORE_LOSS), renamed.toByteArray());
    }
  }

  /** The patients whom a backup brings back keep their ordinals. Later ones go to other people. */
  void noteRestored(String site, int patients) {
    for (byte[] key : List.of(key(site, "renamed"), key(site, RENAMED_BEFORE_LOSS))) {
      BitSet renamed = bits(key);
      if (renamed.length() > patients) {
        store.put(key, renamed.get(0, patients).toByteArray());
      }
    }
  }

  private boolean hasPairs(String site, String kind) {
    boolean[] found = {false};
    store.scan(
        key(site, kind + ':'),
        key(site, kind + ';'),
        (_, _) -> {
          found[0] = true;
          return false;
        });
    return found[0];
  }

  private List<MergedPair> pairs(String site, String kind) {
    List<MergedPair> pairs = new ArrayList<>();
    store.scan(
        key(site, kind + ':'),
        key(site, kind + ';'),
        (_, pair) -> pairs.add(Store.parse(pair, MergedPair.parser())));
    return pairs;
  }

  void change(String site, ChangeLinks change) {
    if (change.getGeneration() != store.getLong(key(site, "generation"))) {
      throw new Refusal(Refusal.Kind.CONFLICT, "the links of site " + site + " have just changed");
    }
    store.putLong(key(site, "generation"), change.getGeneration() + 1);
    change.getRemovedList().forEach(pair -> remove(site, pair));
    for (MergedPair pair : change.getRegainedList()) {
      store.delete(key(site, LOST, pair));
      if (store.get(key(site, DUE, pair)) != null) {
        store.delete(key(site, DUE, pair));
      }
    }
    for (MergedPair pair : change.getAddedList()) {
      store.put(key(site, KEPT, pair), pair);
      store.delete(key(site, PARTED, unsure(pair)));
    }
    if (change.hasRenamed()) {
      store.put(key(site, "renamed"), change.getRenamed().toByteArray());
    }
  }

  /** A merge that has only become sure or unsure is not parted. */
  private void remove(String site, MergedPair pair) {
    store.delete(key(site, KEPT, pair));
    if (keepsPartings
        && store.get(key(site, KEPT, pair.toBuilder().setUnsure(!pair.getUnsure()).build()))
            == null) {
      store.delete(key(site, PARTED_BEFORE_LOSS, unsure(pair)));
      store.put(key(site, PARTED, unsure(pair)), unsure(pair));
    }
  }

  public static MergedPair unsure(MergedPair pair) {
    return pair.toBuilder().setUnsure(true).build();
  }

  private static byte[] key(String site, String kind, MergedPair pair) {
    return Bytes.concat(
        key(site, kind + ':' + pair.getUnsure()),
        pair.getRecord().concat(pair.getSurvivor()).toByteArray());
  }

  private static byte[] key(String site, String part) {
    return KeySpace.LINKS.key(site + '\0' + part);
  }
}
