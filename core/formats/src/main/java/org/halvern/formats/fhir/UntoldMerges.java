package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.halvern.formats.kept.RowStore;

/**
 * Finds the merges in rows that release 0.4 kept. It told no site of them, and the next load may
 * drop the Patients that have the links.
 */
final class UntoldMerges {
  private UntoldMerges() {}

  /** For each merged record, where its merges end. Before the load changes the store. */
  static Map<String, String> in(RowStore store) throws IOException {
    var reach = new Reach(store);
    ErasedResources.marked(store, Ties.LINKS).forEach(reach::meet);
    try (var index = new JsonIndex()) {
      var patients = new Patients(store.notes().getOrDefault(KeptResources.SERVER, ""), index);
      List<JsonNode> linking = new ArrayList<>();
      for (String owner : reach.owners()) {
        for (KeptCopy kept : KeptCopy.among(store.before(owner))) {
          if (!kept.isStub() && kept.type().equals("Patient")) {
            JsonNode patient = kept.resource();
            patients.learn(patient);
            if (patient.has("link")) {
              linking.add(patient);
            }
          }
        }
      }
      linking.forEach(patients::learnLinks);
      return patients.lastRecords();
    }
  }
}
