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
        new Ndjson<>(
                file,
                Resources::holdsEvents,
                resources::convert,
                (entry, line) -> intake.take(tally, line, entry))
            .read(notation.encoding());
      }
    }
  }

  private static void learn(List<Path> files, Notation notation, References references)
      throws IOException {
    Set<Path> withEncounters = new LinkedHashSet<>();
    for (Path file : files) {
      new Ndjson<JsonNode>(
              file,
              type -> references.needs(type) && !type.equals("Encounter"),
              resource -> resource,
              (resource, _) -> {
                if (!isEncounter(resource)) {
                  references.learn(resource);
                } else if (references.needs("Encounter")) {
                  withEncounters.add(file);
                }
              })
          .read(notation.encoding());
    }
    for (Path file : withEncounters) {
      new Ndjson<JsonNode>(
              file,
              "Encounter"::equals,
              resource -> resource,
              (resource, _) -> {
                if (isEncounter(resource)) {
                  references.learn(resource);
                }
              })
          .read(notation.encoding());
    }
  }

  private static boolean isEncounter(JsonNode resource) {
    return resource.path("resourceType").asText().equals("Encounter");
  }
}
