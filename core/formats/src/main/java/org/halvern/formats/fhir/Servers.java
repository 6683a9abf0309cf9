package org.halvern.formats.fhir;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.util.Comparator;
import java.util.Set;
import org.halvern.model.Refusal;

/** The servers that an export's references to patients name, and which of them is its own. */
final class Servers {
  private static final int MAX_SERVERS = 1000;
  private static final int MAX_SAMPLES = 1000;

  private record Sample(String patient, String encounter) {}

  /** In the order first seen. A relative reference names the empty one. */
  private final Multiset<String> counts = LinkedHashMultiset.create();

  /** Of each, the first references. */
  private final SetMultimap<String, Sample> samples = HashMultimap.create();

  /**
   * @param visit the encounter of the same resource
   */
  void note(FhirReference patient, FhirReference visit) {
    String server = patient.server();
    if (counts.contains(server) || counts.elementSet().size() < MAX_SERVERS) {
      counts.add(server);
      if (!server.isEmpty() && samples.get(server).size() < MAX_SAMPLES) {
        samples.put(server, new Sample(patient.id(), visit.server().isEmpty() ? visit.id() : ""));
      }
    }
  }

  /**
   * Empty if no reference names a server. Refuses to guess.
   *
   * @param stated the base URL that the user gave, or empty
   */
  String own(Manifests manifests, String stated, Survey survey, KeptResources kept)
      throws IOException {
    if (!stated.isEmpty()) {
      String url = CharMatcher.is('/').trimTrailingFrom(stated);
      return FhirReference.server(url.contains("://") ? url : "://" + url);
    }
    String likeliest =
        counts.elementSet().stream()
            .filter(server -> !server.isEmpty())
            .max(Comparator.comparing(manifests::areFrom).thenComparingInt(counts::count))
            .orElse("");
    String known = kept.ownServer();
    boolean isAsBefore =
        likeliest.isEmpty()
            || manifests.areFrom(known)
            || (!manifests.areFrom(likeliest) && (counts.contains(known) || counts.contains("")));
    if (!known.isEmpty() && isAsBefore) {
      return known;
    }
    boolean isSure =
        (counts.elementSet().size() <= 1 && !manifests.nameTheirServer() && !kept.namesPatients())
            || manifests.areFrom(likeliest)
            || areOfSource(samples.get(likeliest), survey, kept);
    if (!isSure) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          ("some references name patients of the server %s, which others or the manifest do not, and nothing says whether it is the export's own."
                  + " Give the base URL of the export's own server with --server URL; patients of any other are skipped")
              .formatted(likeliest));
    }
    return likeliest;
  }

  /** Two servers may each have a patient of one id, but hardly with a visit of one id too. */
  private static boolean areOfSource(Set<Sample> samples, Survey survey, KeptResources kept)
      throws IOException {
    for (Sample one : samples) {
      if (!(survey.has("Patient", one.patient) || kept.has(one.patient, "Patient", one.patient))
          || !(survey.has("Encounter", one.encounter)
              || kept.has(one.patient, "Encounter", one.encounter))) {
        return false;
      }
    }
    return true;
  }
}
