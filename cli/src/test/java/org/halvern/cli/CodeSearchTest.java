package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Event;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a search may show, and that no number of codes exhausts a small heap. */
class CodeSearchTest {
  private static final int MANY = Integer.getInteger("halvern.test.codes", 600_000);

  /** What fills these nodes' heaps as 280,000 codes fill 512 MB. */
  private static final int HOSPITAL_CODES = 70_000;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b", "--replicas=1", "--ledgers=1", "--gateways=1");

  private static String counts;

  @BeforeAll
  static void load() throws IOException {
    Path concepts =
        CLUSTER.file(
            "concept.csv",
            "concept_id,concept_name,vocabulary_id,concept_code\n1,Rare disease,SNOMED,1\n");
    CLUSTER.run("vocabulary", concepts.getParent()).succeeded();
    String token = CLUSTER.run("token create", "ada", "--role", "counts").succeeded().out();
    counts = "--token-file=" + CLUSTER.file("counts.token", token);

    write(25, i -> event("one" + i, 1, "p", "SNOMED:1", "unit " + i));
    write(25, i -> event("text" + i, 1, "p", "TEXT:MRN 4711", ""));
    write(30, i -> event("lab" + i, 1, "p" + i, "LAB:1", i == 0 ? "ask Dr Ruiz" : "mg"));
    save("a", 22, i -> event("moved" + i, 1, "p" + i, "TEXT:joined", ""));
    write(22, i -> event("moved" + i, 2, "p", "TEXT:joined", ""));
    save("a", HOSPITAL_CODES, i -> event("real" + i, 1, "p" + i % 500, "NDC:" + i, ""));
    save("b", MANY, i -> event("code" + i, 1, "p" + i % 500, "NOTE:" + i, ""));
    save("b", MANY, i -> event("unit" + i, 1, "p" + i % 500, "DOSE:1", "u" + i));

    CLUSTER.run("down").succeeded();
    Path layout = CLUSTER.directory().configFile();
    Files.writeString(layout, Files.readString(layout).replace("dataDir:", "heap: 128m, dataDir:"));
    CLUSTER.run("up").succeeded();
  }

  @Test
  void aCountsTokenFindsOnlyTextThatManyPatientsHave() throws IOException {
    assertThat(search(counts, "TEXT:")).isEmpty();
    assertThat(search(counts, "NOTE:")).isEmpty();
    assertThat(search(counts, "rare")).containsExactly("SNOMED:1 withheld []");
    assertThat(search(counts, "LAB:"))
        .singleElement()
        .asString()
        .matches("LAB:1 [234][05] \\[\"mg\"]");
    assertThat(search("--limit=5", "LAB:")).containsExactly("LAB:1 30 [\"ask Dr Ruiz\",\"mg\"]");
  }

  @Test
  void aCountsTokenCannotTellRareTextFromNoneByAskingForIt() {
    CLUSTER.run("codes", "--partial").succeeded();
    for (String query :
        List.of("'TEXT:MRN %s*'", "'TEXT:MRN %s*' > 0 'mg'", "'LAB:1' > 0 'ask Dr Ruiz%s'")) {
      assertThat(told(query, query.contains("LAB") ? "" : "4"))
          .as(query)
          .isEqualTo(told(query, "5"));
    }
    // One patient's unit must not even show as a refusal, or as a note on units passed over.
    assertThat(told("'LAB:1' > 0", ""))
        .contains("names no unit was made in \\\"mg\\\".")
        .doesNotContain("several units", "any unit", "Ruiz");
    assertThat(told("'DOSE:1' > 0", ""))
        .contains("was made in any unit")
        .doesNotContain("several units", "names no unit", "Ruiz");
    assertThat(told("'LAB:1' > 0 'mg'", "")).endsWith("], 0]").doesNotContain("unit", "Ruiz");
  }

  /** The parts of an answer or an error that depend on the data. */
  private static String told(String query, String guess) {
    JsonNode body =
        CLUSTER.run("query", "--json", counts, query.formatted(guess).replace('\'', '"')).json();
    return List.of(
            body.path("error"),
            body.path("count"),
            body.path("notes"),
            body.path("unmatchedCodes").size())
        .toString();
  }

  @Test
  void theRarestOfTooManyCodesAreLeftOutAndEveryNodeLives() throws IOException {
    assertThat(CLUSTER.run("codes", "LAB").err())
        .contains("more codes than a search can hold, at b");
    Run run = CLUSTER.run("codes", "--json", "--partial", "--limit=1000").succeeded();
    JsonNode found = run.json();
    assertThat(found.path("partialSites").toString()).isEqualTo("[\"b\"]");
    assertThat(run.err()).contains("the rarest are left out of b");
    assertThat(found.path("codes")).hasSize(1000);
    assertThat(found.at("/codes/0/code").asText()).isEqualTo("DOSE:1");
    assertThat(found.at("/codes/0/units")).hasSize(16);
    assertThat(search("--limit=1", "NDC:69999")).containsExactly("NDC:69999 1 []");
    CLUSTER.run("status", "--wait=20").succeeded();
  }

  private static List<String> search(String option, String words) throws IOException {
    return CLUSTER
        .run("codes", "--json", "--partial", option, words)
        .succeeded()
        .json()
        .path("codes")
        .valueStream()
        .map(
            hit ->
                hit.path("code").asText()
                    + " "
                    + hit.path("patients").asText()
                    + " "
                    + hit.path("units"))
        .toList();
  }

  private static Event event(String id, int revision, String patient, String code, String unit) {
    return new Event(id, revision, false, patient, code, 0, 1, unit);
  }

  private static void write(int count, IntFunction<Event> events) {
    CLUSTER.client().write("a", IntStream.range(0, count).mapToObj(events).toList());
  }

  private static void save(String site, int count, IntFunction<Event> events) {
    CLUSTER
        .client()
        .load(
            site,
            out -> {
              var stream = new EventStreamWriter(out);
              for (int i = 0; i < count; i++) {
                stream.write(events.apply(i));
              }
              stream.finish();
            });
  }
}
