package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.formats.dataset.CarriedDischarges;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.Marks;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.source.StandIn;

/**
 * Finds the kept resources of erased patients. They may lie under a record that was merged into the
 * patient's, or under one of the patient's identifiers. Only their {@link Remains} stay, and {@link
 * StandIns} name the patients.
 */
public final class ErasedResources {
  private final RowStore store;
  private final StandIns standIns;
  private final Patients patients;
  private final Remains remains;

  /** The names that are looked up by resources which stay. */
  private final Set<String> used = new HashSet<>();

  private final Map<String, List<KeptRow>> rowsLeft = new HashMap<>();

  private boolean hasRenamed;

  private ErasedResources(RowStore store, StandIns standIns, Patients patients) {
    this.store = store;
    this.standIns = standIns;
    this.patients = patients;
    remains = new Remains(patients);
  }

  /** What stays of the rows of each owner whose rows change. */
  public static Map<String, List<KeptRow>> rowsLeft(RowStore store, Predicate<String> isErased)
      throws IOException {
    var reach = new Reach(store);
    marked(store, Ties.LINKS).forEach(reach::meet);
    store.patientsEverListed(isErased.or(StandIn::isOne)).forEach(reach::meet);
    Set<String> owners = marked(store, Ties.DELETED_PATIENT);
    owners.addAll(reach.owners());
    try (var index = new JsonIndex()) {
      var patients = new Patients(store.notes().getOrDefault(KeptResources.SERVER, ""), index);
      return new ErasedResources(store, new StandIns(isErased), patients).sift(owners);
    }
  }

  static Set<String> marked(RowStore store, String name) throws IOException {
    var marks = new Marks();
    marks.addReference(name);
    return store.ownersMarked(marks);
  }

  private Map<String, List<KeptRow>> sift(Set<String> owners) throws IOException {
    learnPatients(owners);
    for (String owner : owners) {
      for (KeptCopy copy : renamed(store.rowsOf(owner))) {
        ObjectNode rest = remains.of(copy.resource(), _ -> false);
        if (rest != null) {
          copy.with(rest).names().stream().filter(Ties::isOfVisitOrReport).forEach(used::add);
        }
      }
    }
    for (String owner : owners) {
      if (nameOf(owner).equals(owner)) {
        siftNamed(owner);
      }
    }
    for (String owner : owners) {
      if (!nameOf(owner).equals(owner)) {
        moveToStandIn(owner);
      }
    }
    if (hasRenamed && patients.isAnyErasedMerged()) {
      // The sites have its events under the record into which it was merged.
      store.notes().put(KeptResources.SEND_ALL, "yes");
    }
    return rowsLeft;
  }

  private void learnPatients(Set<String> owners) throws IOException {
    List<ObjectNode> linking = new ArrayList<>();
    for (String owner : owners) {
      for (KeptCopy kept : KeptCopy.among(store.rowsOf(owner))) {
        if (kept.isStub() || !(kept.type().equals("Patient") || isOtherSubject(kept))) {
          continue;
        }
        ObjectNode resource = renamed(kept).resource();
        if (isOtherSubject(kept)) {
          patients.learnOtherSubject(resource);
        } else {
          patients.learn(resource);
          if (resource.has("link")) {
            linking.add(resource);
          }
        }
      }
    }
    linking.forEach(patients::learnLinks);
  }

  private static boolean isOtherSubject(KeptCopy copy) {
    return Patients.OTHER_SUBJECTS.contains(copy.type());
  }

  private void siftNamed(String owner) throws IOException {
    List<KeptRow> before = store.rowsOf(owner);
    // Rows are equal only if they come from one reading.
    List<KeptRow> after = remainsOf(owner, before);
    // An owner with no rows may have outdated ones on disk.
    if (!after.equals(before) || (before.isEmpty() && isErased(owner) && store.everListed(owner))) {
      rowsLeft.put(owner, after);
    }
  }

  private void moveToStandIn(String owner) throws IOException {
    if (store.everListed(owner)) {
      List<KeptRow> moved = remainsOf(owner, store.rowsOf(owner));
      Set<String> keys = new HashSet<>();
      KeptCopy.among(moved).forEach(copy -> keys.add(copy.key()));
      // It has rows already only if the network had lost its list of erasures for a while.
      for (KeptCopy older : KeptCopy.among(remainsOf(nameOf(owner), store.rowsOf(nameOf(owner))))) {
        if (older.key().isEmpty() || !keys.contains(older.key())) {
          moved.add(older.row());
        }
      }
      rowsLeft.put(nameOf(owner), moved);
      rowsLeft.put(owner, List.of());
    }
  }

  private List<KeptRow> remainsOf(String owner, List<KeptRow> rows) throws IOException {
    List<KeptRow> left = new ArrayList<>();
    for (KeptCopy copy : renamed(rows)) {
      if (copy.isStub()) {
        if (copy.isDeletion() || !isErased(owner)) {
          left.add(copy.row());
        }
        continue;
      }
      ObjectNode rest = remains.of(copy.resource(), name -> used.contains(Ties.counterpart(name)));
      if (rest != null) {
        left.add(copy.with(rest).row());
      }
      if (copy.type().equals("Encounter") && (rest == null || rest.has(Remains.MARK))) {
        String discharge = CarriedDischarges.ownerOf(copy.type(), copy.row().key());
        if (!store.rowsOf(discharge).isEmpty()) {
          rowsLeft.put(discharge, List.of());
        }
      }
    }
    return left;
  }

  private boolean isErased(String owner) {
    return StandIn.isOne(patients.survivor(nameOf(owner)));
  }

  private String nameOf(String owner) {
    return RowStore.isShared(owner) ? owner : standIns.nameOf(owner);
  }

  private List<KeptCopy> renamed(List<KeptRow> rows) {
    return KeptCopy.among(rows).stream().map(this::renamed).toList();
  }

  private KeptCopy renamed(KeptCopy kept) {
    ObjectNode resource = kept.resource();
    standIns.putInto(resource);
    KeptCopy copy = kept.with(resource);
    hasRenamed |= !copy.equals(kept);
    return kept.type().equals("Patient") ? copy.under(standIns.nameOf(kept.row().key())) : copy;
  }
}
