package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.halvern.formats.dataset.ScratchIndex;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.Marks;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.StagedRow;

/**
 * Lays a load's staged resources over the kept ones, so that the store has the newest copy of each.
 * Most meet theirs under the same owner. The others are kept at first, and then looked for under
 * other owners: a deletion names no patient, and a later version may name another.
 */
final class Overlay implements AutoCloseable {
  private static final int MOVES_AT_ONCE = 1 << 16;

  /** A kept copy whose resource the load has under another owner. */
  private record Moved(String owner, KeptCopy kept) {}

  private final RowStore store;
  private final Set<String> cleared;
  private final Succession succession;
  private final SignsOfDelta signs;
  private final Reach reach;
  private final Subjects subjects = new Subjects();
  private final ScratchIndex outdated = new ScratchIndex();
  private final AtomicBoolean hasOutdated = new AtomicBoolean();
  private final AtomicLong gainedHistory = new AtomicLong();
  private final Set<String> changedOffers = ConcurrentHashMap.newKeySet();
  private final Multiset<String> mayHaveGone = ConcurrentHashMultiset.create();

  private final List<String> stagedOwners = new ArrayList<>();
  private final Marks newKeys = new Marks();

  /** For each of those keys, the place of its owner in {@link #stagedOwners}. */
  private final ScratchIndex ownerOfNewKey = new ScratchIndex();

  /**
   * @param cleared the types of which only the load's resources are to stay
   */
  Overlay(
      RowStore store, Set<String> cleared, Succession succession, SignsOfDelta signs, Reach reach) {
    this.store = store;
    this.cleared = cleared;
    this.succession = succession;
    this.signs = signs;
    this.reach = reach;
  }

  /** Whether the resource is one of a patient's history, which may date their death. */
  static boolean isHistory(KeptCopy copy) {
    return !copy.isDeletion() && Resources.isHistory(copy.type());
  }

  void run() throws IOException {
    Set<String> unstaged = ConcurrentHashMap.newKeySet();
    if (!cleared.isEmpty()) {
      store.forEachOwner(unstaged::add);
      if (cleared.containsAll(store.tables())) {
        store.startAfresh();
      }
    }
    store.forEachStaged(
        (owner, rows) -> {
          unstaged.remove(owner);
          lay(owner, Lists.transform(rows, StagedRow::row));
        });
    for (String owner : unstaged) {
      lay(owner, List.of());
    }
    settleMoves();
    mayHaveGone.elementSet().forEach(succession::noteMayHaveGone);
  }

  /** Whether a kept copy counts in place of the load's. */
  boolean isOutdated(String type, String id) {
    return hasOutdated() && outdated.get(type + "/" + id) != ScratchIndex.ABSENT;
  }

  boolean hasOutdated() {
    return hasOutdated.get();
  }

  /** How many resources of patients' histories the store has gained, or else lost. */
  long gainedHistory() {
    return gainedHistory.get();
  }

  /** Whether the load has given or taken away a Patient or Medication that the copy names. */
  boolean bearsOn(KeptCopy kept) {
    return kept.names().stream().map(Ties::counterpart).anyMatch(changedOffers::contains);
  }

  Subjects subjects() {
    return subjects;
  }

  @Override
  public void close() {
    outdated.close();
    ownerOfNewKey.close();
  }

  private void lay(String owner, List<KeptRow> staged) throws IOException {
    List<KeptCopy> before = KeptCopy.among(store.before(owner));
    Map<String, KeptCopy> unmet = new LinkedHashMap<>();
    ListMultimap<JsonNode, KeptCopy> keyless = ArrayListMultimap.create();
    for (KeptCopy kept : before) {
      if (kept.key().isEmpty()) {
        keyless.put(kept.content(), kept);
      } else {
        unmet.put(kept.key(), kept);
      }
    }
    int number = staged.isEmpty() ? -1 : numberOf(owner);
    List<KeptCopy> after = new ArrayList<>();
    for (KeptCopy sent : KeptCopy.among(staged)) {
      KeptCopy kept = unmet.remove(sent.key());
      if (kept != null) {
        after.add(choose(owner, sent, owner, kept));
        continue;
      }
      after.add(sent);
      if (sent.key().isEmpty() && !keyless.removeAll(sent.content()).isEmpty()) {
        signs.noteUnchanged(sent);
      } else {
        noteNew(owner, sent);
        if (!sent.key().isEmpty()) {
          newKeys.addKey(sent.type(), sent.row().key());
          ownerOfNewKey.put(sent.key(), number);
          mayHaveGone.add(sent.type(), succession.mayHaveGone(sent) ? 1 : 0);
        }
      }
    }
    for (KeptCopy kept : Iterables.concat(unmet.values(), keyless.values())) {
      if (isCleared(kept)) {
        signs.noteLost(kept);
        noteOffers(kept.type(), kept.names(), List.of());
      } else {
        after.add(kept);
      }
    }
    if (!staged.isEmpty() || after.size() < before.size()) {
      keep(owner, before, after);
    }
  }

  private boolean isCleared(KeptCopy kept) {
    return store.isAfresh() || cleared.contains(kept.type());
  }

  private int numberOf(String owner) {
    if (!store.sendsAll()) {
      reach.meet(owner);
    }
    synchronized (stagedOwners) {
      stagedOwners.add(owner);
      return stagedOwners.size() - 1;
    }
  }

  /** Returns the copy that counts. */
  private KeptCopy choose(String owner, KeptCopy sent, String formerOwner, KeptCopy kept)
      throws IOException {
    if (!succession.overtakes(sent, kept)) {
      outdated.put(sent.key(), 0);
      hasOutdated.set(true);
      signs.noteUnchanged(sent);
      return kept;
    } else if (sent.saysTheSameAs(kept)) {
      signs.noteUnchanged(sent);
    } else {
      subjects.noteReplaced(kept);
      noteOffers(kept.type(), kept.names(), sent.names());
      if (store.sendsAll()) {
        signs.noteWritten(sent, /* isNew= */ false);
      } else {
        reach.noteChanged(formerOwner, kept);
        reach.noteChanged(owner, sent);
      }
    }
    return cleared.isEmpty() ? sent.after(kept) : sent;
  }

  private void noteNew(String owner, KeptCopy sent) {
    if (!cleared.isEmpty()) {
      signs.noteWritten(sent, /* isNew= */ true);
    } else if (!store.sendsAll() && Ties.isHelper(owner)) {
      reach.noteChanged(owner, sent);
    }
    if (sent.type().equals("Patient") && !store.isAfresh()) {
      // An identifier that two have fits neither.
      noteOffers(sent.type(), List.of(), sent.names());
    }
  }

  private void noteOffers(String type, List<String> before, List<String> after) {
    if (!store.isAfresh() && (type.equals("Patient") || type.equals("Medication"))) {
      Sets.symmetricDifference(Set.copyOf(before), Set.copyOf(after)).stream()
          .filter(Ties::isOffered)
          .forEach(changedOffers::add);
    }
  }

  private void settleMoves() throws IOException {
    ListMultimap<String, Moved> byNewOwner = ArrayListMultimap.create();
    for (String owner : store.ownersMarked(newKeys)) {
      for (KeptCopy kept : KeptCopy.among(store.before(owner))) {
        int number = kept.key().isEmpty() ? ScratchIndex.ABSENT : ownerOfNewKey.get(kept.key());
        if (number != ScratchIndex.ABSENT) {
          byNewOwner.put(stagedOwners.get(number), new Moved(owner, kept));
        }
      }
      if (byNewOwner.size() >= MOVES_AT_ONCE) {
        settle(byNewOwner);
      }
    }
    settle(byNewOwner);
  }

  private void settle(ListMultimap<String, Moved> byNewOwner) throws IOException {
    Map<String, Map<String, List<KeptCopy>>> edits = new HashMap<>();
    for (String owner : byNewOwner.keySet()) {
      Map<String, KeptCopy> present = new HashMap<>();
      for (KeptCopy copy : KeptCopy.among(store.rowsOf(owner))) {
        present.put(copy.key(), copy);
      }
      for (Moved moved : byNewOwner.get(owner)) {
        KeptCopy kept = moved.kept;
        KeptCopy sent = present.get(kept.key());
        if (sent == null) {
          continue; // Another key had the same hash.
        }
        mayHaveGone.remove(sent.type(), succession.mayHaveGone(sent) ? 1 : 0);
        if (isCleared(kept)) {
          signs.noteFound(kept);
        } else if (cleared.isEmpty() && subjects.noteMoved(moved.owner, kept, owner, sent)) {
          reach.meet(moved.owner);
        }
        KeptCopy chosen = choose(owner, sent, moved.owner, kept);
        boolean stays = chosen.equals(kept);
        edits
            .computeIfAbsent(owner, _ -> new HashMap<>())
            .put(sent.key(), stays ? List.of() : List.of(chosen));
        edits
            .computeIfAbsent(moved.owner, _ -> new HashMap<>())
            .put(kept.key(), stays ? List.of(kept) : List.of());
      }
    }
    for (var edit : edits.entrySet()) {
      List<KeptCopy> before = KeptCopy.among(store.rowsOf(edit.getKey()));
      List<KeptCopy> after = new ArrayList<>(before);
      after.removeIf(copy -> edit.getValue().containsKey(copy.key()));
      edit.getValue().values().forEach(after::addAll);
      keep(edit.getKey(), before, after);
    }
    byNewOwner.clear();
  }

  private void keep(String owner, List<KeptCopy> before, List<KeptCopy> after) throws IOException {
    gainedHistory.addAndGet(
        after.stream().filter(Overlay::isHistory).count()
            - before.stream().filter(Overlay::isHistory).count());
    store.keep(owner, Lists.transform(after, KeptCopy::row));
  }
}
