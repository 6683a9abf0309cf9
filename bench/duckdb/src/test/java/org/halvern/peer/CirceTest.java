package org.halvern.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.synthetic.Workload;
import org.halvern.synthetic.omop.OmopFolder;
import org.halvern.synthetic.omop.OmopPopulation;
import org.halvern.synthetic.omop.OmopRecipe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CirceTest {
  private static final int PATIENTS = 40;
  private static final String BLEEDS =
      """
      -- As in Circe's scripts; comments and temporary tables.
      CREATE TEMP TABLE Codesets AS SELECT concept_id FROM cdm.main.CONCEPT
        WHERE concept_code = '74474003' AND invalid_reason IS NULL;
      INSERT INTO main.cohort SELECT 1, person_id, condition_start_date, condition_start_date
        FROM cdm.main.CONDITION_OCCURRENCE JOIN Codesets ON condition_concept_id = concept_id;
      """;

  @Test
  void aScriptRunsOnAllSitesPooledEvenAfterOneHasFailed(@TempDir Path root) throws Exception {
    var files = new OmopFolder(root.resolve("omop"));
    var recipe = new OmopRecipe(1, List.of("a", "b", "c"), PATIENTS, 3000);
    files.write(recipe, Path.of("../../docs/example/atlas.json"), recipe.sites(), _ -> {});
    int[] everyone = IntStream.range(0, PATIENTS).toArray();
    var fragments = new OmopPopulation(recipe, files.library()).fragmentsOf(everyone);
    long bled =
        IntStream.of(everyone)
            .filter(
                patient ->
                    fragments.apply(patient).values().stream()
                        .flatMap(List::stream)
                        .anyMatch(event -> event.code().equals("SNOMED:74474003")))
            .count();
    Workload.Item query = new Workload(1, files.library().shapes(false)).next();

    try (Pool pool = new Pool(1, 1)) {
      var circe = new Circe(pool, root);
      circe.load(files, recipe.sites());
      assertThat(pool.number("SELECT count(*) FROM cdm.person", 60)).isEqualTo(PATIENTS);
      Files.writeString(root.resolve("1.sql"), BLEEDS + "SELECT * FROM lacking;");
      assertThat(circe.run(query, 60).failure()).isNotEmpty();
      Files.writeString(root.resolve("1.stats.sql"), BLEEDS);
      assertThat(circe.run(query, 60).count()).isEqualTo(bled).isBetween(1L, PATIENTS - 1L);
    }
  }
}
