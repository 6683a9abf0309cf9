package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.QueryRequest;
import org.halvern.formats.EventFields;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Times;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Corrections that were made from an export of release 0.2, and do not say what they change. */
final class OldCorrectionsTest {
  private static final Map<String, String> UNDATED =
      Map.of("table", "death", "written_date", "none");
  private static final String DEATHS = "AS WRITTEN; \"PERSON:death\"";
  private static final String BIRTHS = "AS WRITTEN; \"PERSON:birth\"";

  private Hospitals sites;
  private Path extract;
  private Event death;

  @BeforeEach
  void loadAnUndatedDeath(@TempDir Path folder) throws IOException {
    sites = new Hospitals(folder);
    extract = sites.omop("1,p1,5");
    Files.writeString(extract.resolve("death.csv"), "person_id,death_date\np1,\n");
    sites.load(extract).succeeded();
    death = sites.only("p1", "PERSON:death");
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  /** As if a load had moved the death by a day since the export. */
  @Test
  void anUndatedOneWithAnotherDateIsRefusedUntilItSaysWhatItMeans() {
    assertThatThrownBy(() -> sites.write("a", correction(2, -1, UNDATED)))
        .hasMessageContaining("drop the tag");
    assertThat(sites.only("p1", "PERSON:death").revision()).isOne();

    sites.write("a", correction(2, 0, UNDATED));
    assertThat(sites.only("p2", "PERSON:death").details().tags()).containsKey("written_date");
    assertThat(sites.run("query", DEATHS).succeeded().out()).contains("0 patients");

    sites.write("a", correction(3, -1, Map.of("table", "death")));
    // An earlier release stored this one without its tag.
    sites.write("a", correction(3, -1, UNDATED));
    assertThat(sites.run("query", DEATHS).succeeded().out()).contains("1 patient");
  }

  /** Site b has yet to see the row, and so stores the correction as release 0.2 did. */
  @Test
  void aStoredOneStopsTheQueriesThatMayReadItUntilItIsSentAgain() throws IOException {
    String before = sites.client().query(QueryRequest.of(DEATHS)).snapshotId();
    Path counts =
        sites.file(sites.run("token", "create", "ada", "--role", "counts").succeeded().out());
    sites.write("b", correction(2, -1, UNDATED));

    assertThat(sites.run("status").out()).contains("(1 in all): " + death.id());
    assertThat(sites.run("query", DEATHS).expect(ExitCode.BAD_INPUT).err())
        .contains("site b has corrections from release 0.2.0");
    sites.run("query", "--snapshot", before, DEATHS).succeeded();
    sites.run("query", "\"PERSON:death\"").succeeded();
    sites.run("query", BIRTHS).succeeded();
    sites.run("query", DEATHS + " WITH \"table=person\"").succeeded();
    assertThat(sites.run("query", "--token-file", counts, BIRTHS).expect(ExitCode.BAD_INPUT).err())
        .as("a blurred token must not learn which code it has")
        .isEqualTo(sites.run("query", "--token-file", counts, DEATHS).err());

    sites.write(
        "b", correction(3, -1, Map.of("table", "death", "written_date", "none", "has_ids", "no")));
    assertThat(sites.run("query", DEATHS).succeeded().out()).contains("0 patients");
    sites.run("query", "--token-file", counts, DEATHS).succeeded();
    assertThat(sites.run("status").out()).doesNotContain(death.id());
  }

  @Test
  void loadingItsRowDoesNotDateIt() {
    sites.write("b", correction(2, -1, UNDATED));

    sites.run("load", "--site", "b", extract).succeeded();

    assertThat(sites.run("query", DEATHS).expect(ExitCode.BAD_INPUT).err()).contains("site b");
  }

  private Event correction(long revision, int daysLater, Map<String, String> tags) {
    return EventFields.of(
        death.id(),
        revision,
        "p2",
        death.code(),
        death.time() + daysLater * Times.SECONDS_PER_DAY,
        Double.NaN,
        "",
        Details.NONE.withTags(ImmutableSortedMap.copyOf(tags)));
  }
}
