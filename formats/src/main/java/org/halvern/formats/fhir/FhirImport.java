package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.Tally;
import org.halvern.formats.table.Table;

/**
 * Turns the NDJSON files of a FHIR R4 bulk export into events. Files may have any names and mix
 * types, so a first pass finds the resources that others refer to.
 */
public final class FhirImport {
  private FhirImport() {}

  public static boolean recognizes(Path file) {
    return Table.lowerName(file).matches(".*\\.(ndjson|jsonl)(\\.gz)?");
  }

  public static void read(List<Path> files, Notation notation, Intake intake) throws IOException {
    try (var references = new References(intake.dealer())) {
      learn(files, notation, references);
      var resources = new Resources(references, notation.zone());
      for (Path file : files) {
        Tally tally = intake.begin(file);
        Ndjson.read(
            file,
            notation.encoding(),
            Resources::holdsEvents,
            (resource, line) -> intake.take(tally, line, resources.convert(resource)));
      }
    }
  }

  private static void learn(List<Path> files, Notation notation, References references)
      throws IOException {
    Set<Path> withEncounters = new LinkedHashSet<>();
    for (Path file : files) {
      Ndjson.read(
          file,
          notation.encoding(),
          type -> references.needs(type) && !type.equals("Encounter"),
          (resource, _) -> {
            if (!isEncounter(resource)) {
              references.learn(resource);
            } else if (references.needs("Encounter")) {
              withEncounters.add(file);
            }
          });
    }
    for (Path file : withEncounters) {
      Ndjson.read(
          file,
          notation.encoding(),
          "Encounter"::equals,
          (resource, _) -> {
            if (isEncounter(resource)) {
              references.learn(resource);
            }
          });
    }
  }

  private static boolean isEncounter(JsonNode resource) {
    return resource.path("resourceType").asText().equals("Encounter");
  }
}
