package org.halvern.formats.fhir;

import com.google.common.base.CharMatcher;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.Comparator;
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
  String own(Manifests manifests, String stated, Survey survey) {
    if (!stated.isEmpty()) {
      String url = CharMatcher.is('/').trimTrailingFrom(stated);
      return FhirReference.server(url.contains("://") ? url : "://" + url);
    }
    String likeliest =
        counts.elementSet().stream()
            .filter(server -> !server.isEmpty())
            .max(Comparator.comparing(manifests::areFrom).thenComparingInt(counts::count))
            .orElse("");
    boolean isSure =
        (counts.elementSet().size() <= 1 && !manifests.nameTheirServer())
            || manifests.areFrom(likeliest)
            || samples.get(likeliest).stream().allMatch(sample -> isOfExport(sample, survey));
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
  private static boolean isOfExport(Sample sample, Survey survey) {
    return survey.has("Patient", sample.patient) && survey.has("Encounter", sample.encounter);
  }
}
