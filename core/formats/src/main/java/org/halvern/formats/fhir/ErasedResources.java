package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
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
 * patient's, or under one of the patient's identifiers. What has to stay names them by a {@link
 * StandIn}.
 */
public final class ErasedResources {
  /** Without these, later resources of a merged record would pass for another patient's. */
  private static final List<String> OF_A_MERGE =
      List.of("resourceType", "id", "identifier", "link");

  private static final List<String> NAMING_PATIENTS =
      List.of("subject", "patient", "focus", "other");

  private final RowStore store;
  private final Predicate<String> isErased;
  private final Patients patients;
  private final Set<String> merged;
  private final Map<String, List<KeptRow>> rowsLeft = new HashMap<>();

  private ErasedResources(RowStore store, Predicate<String> isErased, Patients patients) {
    this.store = store;
    this.isErased = isErased.or(StandIn::isOne);
    this.patients = patients;
    merged = patients.merged();
  }

  /** What stays of the rows of each owner who loses some. */
  public static Map<String, List<KeptRow>> rowsLeft(RowStore store, Predicate<String> isErased)
      throws IOException {
    var merges = new Marks();
    merges.addReference(Ties.LINKS);
    var reach = new Reach(store);
    store.ownersMarked(merges).forEach(reach::meet);
    store.patientsEverListed(isErased).forEach(reach::meet);
    var deletions = new Marks();
    deletions.addReference(Ties.DELETED_PATIENT);
    Set<String> owners = Sets.union(reach.owners(), store.ownersMarked(deletions));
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
        after.add(withStandIns(copy).row());
      } else if (copy.names().contains(Ties.LINKS)
          || (copy.type().equals("Patient") && merged.contains(copy.row().key()))) {
        after.add(withStandIns(copy.with(copy.resource().retain(OF_A_MERGE))).row());
      } else if (copy.type().equals("Encounter")) {
        String discharge = CarriedDischarges.ownerOf(copy.type(), copy.row().key());
        if (!store.rowsOf(discharge).isEmpty()) {
          rowsLeft.put(discharge, List.of());
        }
      }
    }
    if (isOwnerErased && isErased.test(owner) && !StandIn.isOne(owner) && !after.isEmpty()) {
      rowsLeft.put(StandIn.of(owner), after);
      after = List.of();
    }
    // An owner with no rows may have outdated ones on disk.
    if (!after.equals(before) || (isOwnerErased && before.isEmpty() && store.everListed(owner))) {
      rowsLeft.putIfAbsent(owner, after);
    }
  }

  private KeptCopy withStandIns(KeptCopy copy) {
    ObjectNode resource = copy.resource();
    for (String element : NAMING_PATIENTS) {
      for (JsonNode value : resource.findValues(element)) {
        for (JsonNode reference : value.findParents("reference")) {
          FhirReference named = FhirReference.of(reference);
          if (needsStandIn(named.id()) && !patients.resolve(named, resource).id().isEmpty()) {
            ((ObjectNode) reference).put("reference", "Patient/" + StandIn.of(named.id()));
          }
        }
      }
    }
    String id = copy.row().key();
    if (!copy.type().equals("Patient") || !needsStandIn(id)) {
      return copy.with(resource);
    }
    return (copy.isStub() ? copy : copy.with(resource.put("id", StandIn.of(id)))).underStandIn();
  }

  /** A record that was merged into a patient who stays is part of that patient's. */
  private boolean needsStandIn(String id) {
    return !StandIn.isOne(id) && isErased.test(id) && isErased.test(patients.survivor(id));
  }

  private boolean namesAnErased(ObjectNode resource) {
    String patient = patients.subjectOf(resource, resource).id();
    return !patient.isEmpty() && isErased.test(patient);
  }
}
