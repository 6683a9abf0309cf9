package org.halvern.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.halvern.client.Answer;
import org.halvern.client.Endpoints;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Details;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Large and deeply nested queries, writes and loads, all within the limits and all at once, at the
 * least heaps that {@code up} gives, and beside as many patients as a replica takes.
 */
class CrowdedHeapTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  private static final long SEED = Long.getLong("seed", 1);
  private static final int AT_ONCE = 12;

  /** With the longest pseudonyms, 95% of their share. */
  private static final int PATIENTS = 540_000;

  private static final int WRITTEN = 40_000;
  private static final int DESCENDANTS = 170_000;
  private static final List<String> NODES = List.of("a-1", "gateway-1", "ledger-1");

  @Test
  void eachIsServedOrRefusedAndNoNodeEnds() throws Exception {
    startWithTheLeastHeaps();
    loadVocabulary();
    load(CLUSTER.client(), PATIENTS, n -> event("e" + n, n, "C:" + n % 5000));
    List<String> processes = processes();

    var endpoints = Endpoints.of(CLUSTER.config());
    try (var once =
            new HalvernClient(
                endpoints, CLUSTER.directory().readAdminToken(), null, Duration.ofSeconds(10));
        var senders = Executors.newFixedThreadPool(AT_ONCE)) {
      List<Future<?>> outcomes = new ArrayList<>();
      for (Runnable request : requests(once, new Random(SEED))) {
        outcomes.add(senders.submit(() -> assertServedOrRefused(request)));
      }
      for (Future<?> outcome : outcomes) {
        outcome.get();
      }
    }

    assertThat(processes()).isEqualTo(processes);
    // Alone, what was refused in the crowd is served.
    CLUSTER.client().write("a", heavyWrite("last", "LAST"));
    var wide = QueryRequest.of("\"LAST\" AND UNDER \"C:root\"").withTimeout(Duration.ofMinutes(3));
    Answer answer = CLUSTER.client().query(wide);
    assertThat(answer)
        .as("the wide query names no site as missing")
        .isNotInstanceOf(Answer.Incomplete.class);
    assertThat(answer.requireComplete().count()).isEqualTo(WRITTEN);
  }

  private static List<Runnable> requests(HalvernClient client, Random random) {
    List<Runnable> all = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      String id = round + "-";
      int salt = random.nextInt(5000);
      for (QueryRequest query : queries(random)) {
        all.add(() -> client.query(query.withTimeout(Duration.ofSeconds(20))));
      }
      all.add(() -> client.write("a", heavyWrite("w" + id, "C:" + salt)));
      all.add(() -> load(client, 200_000, n -> event("l" + id + n, n * 2, "L:" + id + n)));
    }
    Collections.shuffle(all, random);
    return all;
  }

  private static List<Event> heavyWrite(String id, String code) {
    return Lists.transform(
        ContiguousSet.closedOpen(0, WRITTEN).asList(), n -> tagged(event(id + n, n * 7, code), n));
  }

  private static List<QueryRequest> queries(Random random) {
    String nested = "\"C:*\"";
    for (int depth = 0; depth < 28; depth++) {
      String other = "\"C:%d*\"".formatted(random.nextInt(10));
      nested =
          switch (random.nextInt(3)) {
            case 0 -> "(%s THEN %s ALL WITHIN %d DAYS)".formatted(other, nested, 900 - depth);
            case 1 -> "((%s THEN %s) OR %s)".formatted(nested, other, other);
            default ->
                "(%s THEN (%s AND NOT \"C:7\" WITHIN 9 DAYS BEFORE IT))".formatted(nested, other);
          };
    }
    String codes =
        random.ints(90_000, 0, 1 << 20).mapToObj("\"C:%d\""::formatted).collect(joining(" OR "));
    String comparisons =
        random
            .ints(20_000, 0, 5000)
            .mapToObj("(\"C:%1$d\" > %1$d)"::formatted)
            .collect(joining(" OR "));
    String steps =
        random.ints(100, 1, 500).mapToObj("\"C:%d*\""::formatted).collect(joining(" THEN "));
    return List.of(
        QueryRequest.of(nested),
        QueryRequest.of("DEFINE x = %s; x THEN x".formatted(codes)),
        QueryRequest.of(comparisons),
        QueryRequest.of(steps).with("attrition", true),
        QueryRequest.of("UNDER \"C:root\" THEN \"C:%d\"".formatted(random.nextInt(5000))),
        QueryRequest.of("\"C:1*\"").withMembers().with("index", true),
        QueryRequest.of("\"*\"").with("breakdown", true));
  }

  private static void assertServedOrRefused(Runnable request) {
    try {
      request.run();
    } catch (Refusal refusal) {
      assertThat(refusal.code())
          .as(refusal.getMessage())
          .isNotIn(ErrorCode.BAD_INPUT, ErrorCode.INTERNAL);
    }
  }

  private static void startWithTheLeastHeaps() throws IOException {
    Path file = CLUSTER.directory().configFile();
    Files.writeString(
        file,
        Files.readString(file)
            .replaceAll("role: (site|ledger),", "$0 heap: 512m, cores: 4,")
            .replace("role: gateway,", "role: gateway, heap: 1024m, cores: 4,"));
    CLUSTER.run("down").succeeded();
    CLUSTER.run("up").succeeded();
  }

  private static void loadVocabulary() throws IOException {
    CLUSTER.file(
        "concept_ancestor.csv",
        lines("ancestor_concept_id,descendant_concept_id\n", n -> "1," + (n + 2)));
    Path concepts =
        CLUSTER.file(
            "concept.csv",
            lines(
                "concept_id,concept_name,vocabulary_id,concept_code\n1,Root,C,root\n",
                n -> "%d,Name,C,%d".formatted(n + 2, n)));
    CLUSTER.run("vocabulary", concepts.getParent()).succeeded();
  }

  private static String lines(String header, IntFunction<String> row) {
    return IntStream.range(0, DESCENDANTS).mapToObj(row).collect(joining("\n", header, "\n"));
  }

  private static List<String> processes() {
    return NODES.stream().map(node -> node + " " + CLUSTER.status(node).path("pid")).toList();
  }

  private static void load(HalvernClient client, int count, IntFunction<Event> events) {
    client.load(
        "a",
        out -> {
          var stream = new EventStreamWriter(out);
          for (int n = 0; n < count; n++) {
            stream.write(events.apply(n));
          }
          stream.finish();
        });
  }

  private static Event event(String id, int patient, String code) {
    String name = Strings.padEnd("p" + patient, 256, 'x');
    return new Event(
        id, 1, false, name, code, 86_400L * (id.hashCode() & 1023), patient % 5000, "");
  }

  private static Event tagged(Event event, int number) {
    ImmutableSortedMap.Builder<String, String> tags = ImmutableSortedMap.naturalOrder();
    for (int key = 0; key < 32; key++) {
      tags.put("k" + key, event.id() + "-" + key + "-" + number);
    }
    return event.with(Details.NONE.withTags(tags.buildOrThrow()));
  }
}
