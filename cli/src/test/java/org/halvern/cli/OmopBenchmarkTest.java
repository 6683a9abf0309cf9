package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.halvern.bench.Manifest;
import org.halvern.cli.common.ExitCode;
import org.halvern.client.QueryRequest;
import org.halvern.model.Refusal;
import org.halvern.synthetic.omop.OmopFolder;
import org.halvern.synthetic.omop.OmopPopulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class OmopBenchmarkTest {
  private static final Path EXAMPLE = Path.of("../docs/example/atlas.json");
  private static final String SHORT_RUN = "bench --mode=serial --warm-up=1 --timeout-ms=60000";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites", "a,b", "--replicas", 1, "--ledgers", 1, "--gateways", 1);

  @Test
  void definitionsAreCheckedInEveryFormUnderWritesAndAMissingSiteFailsTheRun(@TempDir Path root)
      throws IOException {
    Run.of(
            "generate",
            "--out",
            root,
            "--sites=a,b",
            "--patients=100",
            "--library",
            EXAMPLE,
            "--vocabulary-size=3000")
        .succeeded();
    var files = new OmopFolder(root);
    CLUSTER.run("vocabulary", files.vocabulary()).succeeded();
    load(files, "a");
    assertThat(CLUSTER.run(SHORT_RUN, "--omop", root, "--queries=1").expect(ExitCode.FAILED).out())
        .contains("WRONG 1 ");

    String generate = "generate --vocabulary-size=3000 --events-per-load=9000 --library=" + EXAMPLE;
    long eventsAtA = CLUSTER.run("export --site=a").succeeded().out().lines().count() - 1;
    assertThat(CLUSTER.run(generate, "--site=a", "--patients=100").succeeded().out())
        .contains(
            "Vocabulary version 1:",
            String.format(Locale.ROOT, "%,d events sent", eventsAtA),
            "; 0 were new");
    CLUSTER.run(generate, "--site=b", "--patients=100", "--from-patient=30").succeeded();
    CLUSTER.run(generate, "--site=b", "--patients=30").succeeded();
    assertThat(
            CLUSTER
                .run("generate --patients=9", "--library", EXAMPLE)
                .expect(ExitCode.BAD_INPUT)
                .err())
        .contains("--vocabulary-size 3000");
    var request = QueryRequest.ofAtlas(new ObjectMapper().readTree(Files.readString(EXAMPLE)));
    assertThat(CLUSTER.client().query(request).requireComplete().count()).isBetween(3L, 90L);
    // Corrections can reach a loaded event only if its id is known.
    var loaded = new OmopPopulation(files.recipe(), files.library()).fragmentsOf(new int[] {0});
    loaded
        .apply(0)
        .forEach(
            (site, events) ->
                assertThatThrownBy(
                        () ->
                            CLUSTER
                                .client()
                                .write(site, List.of(events.getFirst().withPatient("other"))))
                    .isInstanceOfSatisfying(
                        Refusal.class,
                        refusal -> assertThat(refusal.kind()).isEqualTo(Refusal.Kind.CONFLICT)));
    Run everyForm =
        CLUSTER.run(
            SHORT_RUN,
            "--queries=40",
            "--writes-per-second=500",
            "--forms=page,count,members,index,export");
    assertThat(everyForm.succeeded().out().lines().toList().getLast())
        .matches(
            "PASS queries=40 misses=0 .* page_.* count_.* members_.* index_.* export_.* wrong=0");
    Manifest manifest = Manifest.read(CLUSTER.directory().root()).orElseThrow();
    assertThat(manifest.isSettled()).isTrue();
    assertThat(manifest.settledBelow()).isPositive();
    assertThat(CLUSTER.run("generate", "--patients=100").expect(ExitCode.BAD_INPUT).err())
        .contains("holds OMOP");
  }

  private static void load(OmopFolder files, String site) {
    CLUSTER
        .run(
            "load",
            "--site",
            site,
            "--ids=network",
            "--concepts",
            files.vocabulary(),
            files.site(site))
        .succeeded();
  }
}
