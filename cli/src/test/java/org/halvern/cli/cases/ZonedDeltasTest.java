package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.cli.Run;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows with no key whose times a zone makes hash alike, when they come in different loads. */
final class ZonedDeltasTest {
  @Test
  void eachIsSavedAndNoCorrectionPassesToAnotherUnasked(@TempDir Path folder) throws IOException {
    try (var sites = new Hospitals(folder, List.of("a"))) {
      add(sites, "evening,2024-01-05 18:00:00", "spring,2024-03-10 02:00:00", "late,2024-01-06")
          .succeeded();
      Event evening = sites.only("evening", Hospitals.POTASSIUM);
      Event late = sites.only("late", Hospitals.POTASSIUM);

      add(sites, "evening,2024-01-06", "spring,2024-03-10 03:00:00").succeeded();
      assertThat(sites.events()).hasSize(5).contains(evening);

      sites.write("a", Hospitals.retraction(late));
      assertThat(add(sites, "late,2024-01-05 18:00:00").expect(2).err())
          .contains("would pass to another row", Hospitals.POTASSIUM + " on 2024-01-06");
    }
  }

  private static Run add(Hospitals sites, String... patientsAndTimes) throws IOException {
    Path delta =
        sites.folder(
            "concept.csv",
            "concept_id,vocabulary_id,concept_code\n3023103,LOINC,2823-3\n",
            "measurement.csv",
            "person_id,measurement_datetime,measurement_concept_id,value_as_number\n"
                + Stream.of(patientsAndTimes)
                    .map(row -> row + ",3023103,4\n")
                    .collect(Collectors.joining()));
    return sites.load(delta, "--add", "--zone", "America/Chicago");
  }
}
