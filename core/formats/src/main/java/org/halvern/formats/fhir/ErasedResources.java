package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.formats.dataset.CarriedDischarges;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.Marks;
import org.halvern.formats.kept.RowStore;

/**
 * Finds the kept resources of erased patients. They may lie under a record that was merged into the
 * patient's, or under one of the patient's identifiers.
 */
public final class ErasedResources {
  /** Without these, later resources of a merged record would pass for another patient's. */
  private static final List<String> OF_A_MERGE =
      List.of("resourceType", "id", "identifier", "link");

  private final RowStore store;
  private final Predicate<String> isErased;
  private final Patients patients;
  private final Map<String, List<KeptRow>> rowsLeft = new HashMap<>();

  private ErasedResources(RowStore store, Predicate<String> isErased, Patients patients) {
    this.store = store;
    this.isErased = isErased;
    this.patients = patients;
  }

  /** What stays of the rows of each owner who loses some. */
  public static Map<String, List<KeptRow>> rowsLeft(RowStore store, Predicate<String> isErased)
      throws IOException {
    var merges = new Marks();
    merges.addReference(Ties.LINKS);
    var reach = new Reach(store);
    store.ownersMarked(merges).forEach(reach::meet);
    store.patientsEverListed(isErased).forEach(reach::meet);
    Set<String> owners = reach.owners();
    try (var index = new JsonIndex()) {
      var patients = new Patients(store.notes().getOrDefault(KeptResources.SERVER, ""), index);
      List<ObjectNode> linking = new ArrayList<>();
      for (String owner : owners) {
        for (KeptCopy copy : KeptCopy.among(store.rowsOf(owner))) {
          if (copy.type().equals("Patient") && !copy.isDeletion()) {
            patients.learn(copy.resource());
            if (copy.names().contains(Ties.LINKS)) {
              linking.add(copy.resource());
            }
          }
        }
      }
      linking.forEach(patients::learnLinks);
      var erased = new ErasedResources(store, isErased, patients);
      for (String owner : owners) {
        erased.sift(owner);
      }
      return erased.rowsLeft;
    }
  }

  private void sift(String owner) throws IOException {
    boolean isOwnerErased = !RowStore.isShared(owner) && isErased.test(patients.survivor(owner));
    List<KeptRow> before = store.rowsOf(owner);
    List<KeptRow> after = new ArrayList<>();
    for (KeptCopy copy : KeptCopy.among(before)) {
      if (!isOwnerErased && !(RowStore.isShared(owner) && namesAnErased(copy.resource()))) {
        after.add(copy.row());
      } else if (copy.names().contains(Ties.LINKS)) {
        after.add(copy.withOnly(OF_A_MERGE).row());
      } else if (copy.type().equals("Encounter")) {
        String discharge = CarriedDischarges.ownerOf(copy.type(), copy.row().key());
        if (!store.rowsOf(discharge).isEmpty()) {
          rowsLeft.put(discharge, List.of());
        }
      }
    }
    // An owner with no rows may have outdated ones on disk.
    if (!after.equals(before) || (isOwnerErased && before.isEmpty() && store.everListed(owner))) {
      rowsLeft.put(owner, after);
    }
  }

  private boolean namesAnErased(ObjectNode resource) {
    String patient = patients.subjectOf(resource, resource).id();
    return !patient.isEmpty() && isErased.test(patient);
  }
}
