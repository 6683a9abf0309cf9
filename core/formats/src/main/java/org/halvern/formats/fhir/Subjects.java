package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.formats.fhir.Patients.Subject;
import org.halvern.model.Refusal;

/**
 * Tells a resource that has changed its patient from another server's resource with the same id. It
 * is the same if its version is higher, or if a merge links the two patients or did so.
 */
final class Subjects {
  /** No server merges so many patients between two exports, and the pairs take memory. */
  private static final int MAX_PAIRS = 1 << 16;

  private record Twins(KeptCopy kept, KeptCopy sent) {}

  /** One example for each pair of owners. */
  private final Map<List<String>, Twins> doubtful = new HashMap<>();

  private final Set<String> formerlyMerged = ConcurrentHashMap.newKeySet();

  /** Returns whether the merges of both owners must be known. For one thread. */
  boolean noteMoved(String formerOwner, KeptCopy kept, String owner, KeptCopy sent) {
    if (!Overlay.isHistory(kept)
        || !Overlay.isHistory(sent)
        || sent.copy().number() > Math.max(1, kept.copy().number())) {
      return false;
    }
    doubtful.putIfAbsent(List.of(formerOwner, owner), new Twins(kept, sent));
    if (doubtful.size() > MAX_PAIRS) {
      throw refusal(sent);
    }
    return true;
  }

  /** The load has another version of this copy, or its deletion. */
  void noteReplaced(KeptCopy kept) {
    if (kept.type().equals("Patient")) {
      for (JsonNode link : kept.resource().path("link")) {
        if (Patients.isMerge(link)) {
          formerlyMerged.add(kept.row().key());
          formerlyMerged.add(FhirReference.of(link.path("other")).id());
        }
      }
    }
  }

  Set<String> formerlyMerged() {
    return formerlyMerged;
  }

  void requireOneServer(Patients patients) {
    for (Twins twins : doubtful.values()) {
      Subject before = subjectOf(twins.kept, patients);
      Subject now = subjectOf(twins.sent, patients);
      if (!before.id().isEmpty()
          && !now.id().isEmpty()
          && !patients.areOnePerson(before, now)
          && !formerlyMerged.contains(now.named())) {
        throw refusal(twins.sent);
      }
    }
  }

  private static Subject subjectOf(KeptCopy copy, Patients patients) {
    JsonNode resource = copy.resource();
    return patients.subjectOf(resource, resource);
  }

  private static Refusal refusal(KeptCopy sent) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        ("this source already has a %s with the id of one in this export, but of another"
                + " patient, and this one has no higher versionId. Ids are unique only within a"
                + " server: if this export is another server's, give it a name of its own with"
                + " --source NAME. If it is the same server's and whole, give --replace")
            .formatted(sent.type()));
  }
}
