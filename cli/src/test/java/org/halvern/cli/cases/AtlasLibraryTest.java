package org.halvern.cli.cases;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.halvern.cli.TestCluster;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.formats.CohortTable;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.Test;

/** OHDSI's phenotype library and three studies on GiBleed give exactly the rows that Circe does. */
class AtlasLibraryTest {
  private static final Path PUBLIC_DATA = Path.of("../../shared/public-data");
  static final Path ATLAS = PUBLIC_DATA.resolve("atlas");
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int AT_ONCE = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Test
  void theLibrary() throws IOException {
    assumeTrue(Files.isDirectory(ATLAS), "needs " + ATLAS);
    Map<Integer, JsonNode> definitions = new TreeMap<>();
    for (String line : lines(ATLAS.resolve("definitions.jsonl.gz"))) {
      JsonNode definition = JSON.readTree(line);
      definitions.put(definition.required("id").asInt(), definition.required("expression"));
    }
    assertThat(definitions).hasSize(1100);
    check(ATLAS.resolve("omop"), definitions, ATLAS.resolve("expected.csv.gz"), _ -> {});
  }

  @Test
  void giBleed() throws IOException {
    assumeTrue(Files.isDirectory(ATLAS), "needs " + ATLAS);
    List<Path> files =
        Stream.of("1-celecoxib-new-users", "2-bleeds-fixed-exit", "3-acetaminophen-eras")
            .map(name -> ATLAS.resolve("gibleed/" + name + ".json"))
            .toList();
    Map<Integer, JsonNode> definitions = new TreeMap<>();
    for (Path file : files) {
      definitions.put(definitions.size() + 1, JSON.readTree(file.toFile()));
    }
    check(
        PUBLIC_DATA.resolve("gibleed-omop"),
        definitions,
        ATLAS.resolve("gibleed/expected.csv.gz"),
        cluster -> {
          String printed =
              cluster.run(List.of("atlas", files.getFirst().toString())).succeeded().out();
          JsonNode answer =
              cluster.run(List.of("query", "--json", "--breakdown", printed)).succeeded().json();
          assertThat(answer.required("count").asInt()).isEqualTo(1800);
          assertThat(Math.round(answer.requiredAt("/breakdown/personYears").asDouble()))
              .isEqualTo(37_395);
          cluster.run(List.of("verify", "--atlas", files.getLast().toString())).succeeded();
        });
  }

  private static void check(
      Path data, Map<Integer, JsonNode> definitions, Path key, Consumer<InProcessCluster> more)
      throws IOException {
    Map<String, List<String>> expected =
        lines(key).stream().skip(1).collect(Collectors.groupingBy(row -> field(row, 0)));
    Path folder = TestCluster.freshFolder(AtlasLibraryTest.class);
    try (var cluster = new InProcessCluster(folder, List.of("a", "b", "c"));
        var askers = new ForkJoinPool(AT_ONCE)) {
      cluster.start();
      cluster.run(List.of("load", "--deal", data.toString())).succeeded();
      cluster.run(List.of("vocabulary", data.toString())).succeeded();
      try (HalvernClient client = cluster.client()) {
        Function<Integer, Optional<String>> fault =
            id ->
                fault(
                    client,
                    id,
                    definitions.get(id),
                    expected.get(id.toString()),
                    folder.resolve(id + ".zip"));
        assertThat(
                askers
                    .submit(
                        () ->
                            List.copyOf(definitions.keySet()).parallelStream()
                                .map(fault)
                                .flatMap(Optional::stream)
                                .toList())
                    .join())
            .isEmpty();
      }
      more.accept(cluster);
    }
    TestCluster.delete(folder);
  }

  /** A count is planned apart from the rows, so both are asked for. */
  private static Optional<String> fault(
      HalvernClient client, int id, JsonNode definition, List<String> expected, Path zip) {
    QueryRequest request = QueryRequest.ofAtlas(definition).withTimeout(Duration.ofMinutes(1));
    try {
      assertThat(client.exportCohort(request.with("format", "omop").with("cohortId", id), zip))
          .isEmpty();
      try (var files = FileSystems.newFileSystem(zip)) {
        List<String> rows = Files.readAllLines(files.getPath(CohortTable.TABLE_ENTRY));
        if (!rows.stream().skip(1).sorted().toList().equals(expected.stream().sorted().toList())) {
          return Optional.of(
              "%s has %s rows, unlike Circe's %s".formatted(id, rows.size() - 1, expected.size()));
        }
      }
      long count = client.query(request).body().required("count").asLong();
      return count == expected.stream().map(row -> field(row, 1)).distinct().count()
          ? Optional.empty()
          : Optional.of(id + " counts " + count);
    } catch (IOException | Refusal e) {
      return Optional.of(id + " fails: " + e.getMessage());
    }
  }

  private static String field(String row, int column) {
    return Splitter.on(',').splitToList(row).get(column);
  }

  static List<String> lines(Path file) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
      return new String(in.readAllBytes(), UTF_8).lines().toList();
    }
  }
}
