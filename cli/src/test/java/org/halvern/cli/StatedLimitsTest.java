package org.halvern.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.node.http.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The manual's limits, on the least heaps that it advises. A request at a limit is served, one just
 * past it is refused in words that name the limit, and the nodes serve on.
 */
class StatedLimitsTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b", "--replicas=1", "--ledgers=1", "--gateways=1");

  private static final String SLOW_ONES = "limits.slow";
  private static final String WIDE_LETTER = "\u4e2d";

  /** The patient has an A on each of 200 days, at the two sites in turn. */
  @BeforeAll
  static void startWithTheAdvisedHeaps() throws IOException {
    Path file = CLUSTER.directory().configFile();
    Files.writeString(
        file,
        Files.readString(file)
            .replace("role: site,", "role: site, heap: 1g, cores: 2,")
            .replace("role: ledger,", "role: ledger, heap: 512m, cores: 2,")
            .replace("role: gateway,", "role: gateway, heap: 8g, cores: 2,"));
    CLUSTER.run("down").succeeded();
    CLUSTER.run("up").succeeded();
    load("a", 100, n -> new Event("a" + n, 1, false, "p", "A", 86_400L * 2 * n, 1e6, ""));
    load("b", 100, n -> new Event("a" + n, 1, false, "p", "A", 86_400L * (2 * n + 1), 1e6, ""));
  }

  @AfterEach
  void theNodesServeOn() throws IOException {
    assertCount(query("\"A\""), 1);
    assertServed(write(event("{\"id\":\"alive\"}")));
  }

  static Stream<Arguments> queries() {
    return Stream.of(
        limit("characters", 2_097_152, n -> Strings.padEnd("\"A\" --", n, '\u4e2d')),
        limit("words", 400_000, StatedLimitsTest::ofWords),
        limit("a unit", 1024, n -> "\"A\" OR (\"B\" > 1 \"" + "u".repeat(n) + "\")"),
        limit("steps", 128, n -> list(n, " THEN ", _ -> "\"A\"")),
        limit("guards", 128, n -> "\"A\" AND " + list(n - 1, " AND ", StatedLimitsTest::guard)),
        limit(
            "guards in a list",
            4096,
            n -> "\"A\" AND ALL OF (" + list(n - 1, ", ", StatedLimitsTest::guard) + ")"),
        limit("steps in all", 4096, n -> branches(n, 128)),
        limit("ORs", 256, n -> branches(2 * (n + 1), 2)),
        limit("parentheses", 64, n -> "\"A\" THEN (".repeat(n) + "\"A\"" + ")".repeat(n)),
        limit(
            "names",
            64,
            n ->
                "DEFINE n0 = \"A\";"
                    + list(n - 1, "", i -> "DEFINE n%d = n%d THEN \"A\";".formatted(i + 1, i))
                    + ("n" + (n - 1))),
        limit("codes in a selector", 100_000, n -> codes(n, 0)),
        limit(
            "codes in all",
            1_000_000,
            n ->
                "DEFINE x = %s;".formatted(codes(90_000, 0))
                    + list(11, "", i -> "(x OR \"D" + i + "\") THEN ")
                    + ("(" + codes(n - 11 * 90_001, 0) + ")")),
        limit("the codes' text", 32 << 20, StatedLimitsTest::ofCodeBytes),
        limit("filters", 50_000, n -> list(n, " OR ", i -> "\"A\" > " + i)),
        limit("filters on an event", 128, n -> "\"A\"" + list(n, "", i -> " > " + i)));
  }

  @ParameterizedTest
  @MethodSource("queries")
  void aQuery(int limit, IntFunction<String> ofSize) throws IOException {
    assertCount(query(ofSize.apply(limit)), 1);
    assertRefused(query(ofSize.apply(limit + 1)), limit);
  }

  @Test
  void aDuration() throws IOException {
    assertCount(query("\"A\" THEN WITHIN 3652425 DAYS \"A\""), 1);
    assertRefused(query("\"A\" THEN WITHIN 3652426 DAYS \"A\""), 10_000);
  }

  @Test
  void aQuerysBody() throws IOException {
    String body = Strings.padEnd("{\"query\": \"\\\"A\\\"\"", (32 << 20) - 1, ' ') + "}";
    assertCount(CLUSTER.ask("gateway-1", "POST", "/v1/queries", body), 1);
    assertRefused(CLUSTER.ask("gateway-1", "POST", "/v1/queries", " " + body), 32 << 20);
  }

  @Test
  void theCodesOfCoverage() throws IOException {
    assertCount(query(codes(1000, 0), "coverage"), 1);
    assertRefused(query(codes(1001, 0), "coverage"), 1000);
  }

  @Test
  @EnabledIfSystemProperty(named = SLOW_ONES, matches = "true")
  void theCodesThatUnderBrings() throws IOException {
    Map<String, Integer> sizes = Map.of("1", 400_000, "2", 999_999);
    var links = new StringBuilder("ancestor_concept_id,descendant_concept_id\n");
    sizes.forEach((root, size) -> links.append(list(size, "", n -> root + "," + (n + 9) + "\n")));
    Path folder = Files.createDirectory(CLUSTER.directory().root().resolve("vocabulary"));
    Files.writeString(folder.resolve("concept_ancestor.csv"), links);
    Files.writeString(
        folder.resolve("concept.csv"),
        "concept_id,concept_name,vocabulary_id,concept_code\n1,N,V,some\n2,N,V,all\n3,N,V,leaf\n"
            + list(999_999, "", n -> (n + 9) + ",N,V," + n + "\n"));
    CLUSTER.run("vocabulary", folder).succeeded();
    assertServed(write(event("{\"id\":\"under\",\"code\":\"V:7\"}")));

    assertCount(query("UNDER \"V:some\""), 1);
    assertCountOrTooCostly(query("UNDER \"V:all\""));
    assertRefused(query("UNDER \"V:all\" OR UNDER \"V:leaf\""), 1_000_000);
  }

  @Test
  @EnabledIfSystemProperty(named = SLOW_ONES, matches = "true")
  void onePatientsInstants() throws IOException {
    load(
        "b",
        8_500_000,
        n -> {
          String code = n < 1_000_000 ? "I:VS" : n < 2_000_000 ? "I:V" : n < 8_000_000 ? "I:" : "I";
          Event event = new Event("i" + n, 1, false, "p", code, 10L * n, n % 100, "");
          return n < 2_000_000
              ? event.with(Details.NONE.withEnd(new End(10L * n + 1, 0, false)))
              : event;
        });

    assertCount(query("\"I:*\" THEN WITHIN 10 SECONDS \"I:*\" THEN \"A\""), 1);
    assertCount(query("\"A\" AND DURING \"I:V*\""), 1);
    String rise = "%s AND ITS VALUE >= 1 ABOVE %<s WITHIN 1 MINUTES BEFORE IT AT THE SAME SITE";
    assertCount(query(rise.formatted("\"I:VS\"")), 1);
    assertCountOrTooCostly(query("\"I*\" THEN WITHIN 10 SECONDS \"I*\" THEN \"A\""));
    assertCountOrTooCostly(query(rise.formatted("\"I:V*\"")));
  }

  @Test
  void savedDefinitions() throws IOException {
    for (int n = 0; n <= 256; n++) {
      assertServed(save("d" + n, "\"A\" > " + n));
    }
    IntFunction<String> use = n -> list(n, " OR ", i -> "SAVED \"d" + i + "@1\"");
    assertCount(query(use.apply(256)), 1);
    assertRefused(query(use.apply(257)), 256);

    String longest = Strings.padEnd("\"A\" --", 1 << 20, 'x');
    assertServed(save("long", longest));
    assertCount(query("SAVED \"long@1\""), 1);
    assertThat(save("long", longest + "x").body()).contains("too_large", "1 MiB");
  }

  static Stream<Arguments> events() {
    Stream<Arguments> texts =
        Stream.of("id", "patient", "code", "unit", "visit_key")
            .map(key -> limit(key, 256, n -> "{\"%s\":\"%s\"}".formatted(key, wide(n))));
    return Stream.concat(
        texts,
        Stream.of(
            limit("a tag's value", 256, n -> "{\"tags\":{\"k\":\"" + wide(n) + "\"}}"),
            limit("a tag's key", 64, n -> "{\"tags\":{\"" + "k".repeat(n) + "\":\"v\"}}"),
            limit("tags", 32, n -> "{\"tags\":{" + tags(n, 0) + "}}")));
  }

  @ParameterizedTest
  @MethodSource("events")
  void anEvent(int limit, IntFunction<String> fields) throws IOException {
    assertServed(write(event(fields.apply(limit))));
    assertRefused(write(event(fields.apply(limit + 1))), limit);
  }

  @Test
  void aCorrectionsId() throws IOException {
    String event = event("{\"id\":\"corrected\"}");
    assertServed(post("a-1", part(event, wide(200), "\"a\"")));
    assertRefused(post("a-1", part(event, wide(201), "\"a\"")), 200);
  }

  @Test
  void theLargestWrite() throws IOException {
    String body = padded("{\"events\":[" + heavyEvents("W", 100_000) + "]}");
    assertServed(post("a-1", body));
    assertCount(query("\"W*\""), 100_000);
    assertRefused(post("a-1", " " + body), 64 << 20);
    assertRefused(write(heavyEvents("X", 100_001)), 100_000);
  }

  @Test
  @EnabledIfSystemProperty(named = SLOW_ONES, matches = "true")
  void theLargestWriteOfTheLargestEvents() throws IOException {
    String events =
        list(
            6380,
            ",",
            n ->
                "{\"patient\":\"t%d\",\"code\":\"T\",\"time\":\"2020-01-01\",\"tags\":{%s}}"
                    .formatted(n, tags(32, n)));
    assertServed(post("a-1", padded("{\"events\":[" + events + "]}")));
    assertCount(query("\"T\""), 6380);
  }

  @Test
  @EnabledIfSystemProperty(named = SLOW_ONES, matches = "true")
  void theLargestCorrection() throws IOException {
    String body = padded(part(heavyEvents("K", 100_000), "large", "\"a\",\"b\""));
    assertThat(post("a-1", body).statusCode()).isEqualTo(202);
    assertServed(post("b-1", body));
    assertCount(query("\"K*\""), 100_000);
  }

  @Test
  void aRowOfAFile() throws IOException {
    String row = Strings.padEnd("p,ROW,2020-01-01,", 1 << 20, 'x');
    String header = "patient,code,time,remark\n";
    CLUSTER.run("load", "--site=a", CLUSTER.file("edge.csv", header + row + "\n")).succeeded();
    // The three commas do not count.
    Run past = CLUSTER.run("load", "--site=a", CLUSTER.file("past.csv", header + row + "xxxx\n"));
    assertThat(past.err().replace(",", "")).contains("1048576");
  }

  @Test
  void thePatientsOfOneWithdrawal() throws IOException {
    IntFunction<String> body =
        n -> "{\"patients\":[" + list(n, ",", i -> quoted("gone" + i, 256)) + "]}";
    String path = "/v1/admin/withdrawals";
    assertServed(CLUSTER.ask("ledger-1", "POST", path, body.apply(100_000)));
    assertRefused(CLUSTER.ask("ledger-1", "POST", path, body.apply(100_001)), 100_000);
  }

  private static Arguments limit(String name, int limit, IntFunction<String> ofSize) {
    return Arguments.argumentSet(name, limit, ofSize);
  }

  /** Each branch has six words, and an optional comma adds one. */
  private static String ofWords(int words) {
    int commas = (words - 1) % 6;
    return "\"A\""
        + list((words - 1) / 6, "", n -> (n < commas ? "," : "") + " OR ((\"C" + n + "\"))");
  }

  private static String ofCodeBytes(int bytes) {
    int named = 1 + 4000 * 256;
    int rest = bytes - 32 * (named + 3) - 1;
    return "DEFINE x = %s;".formatted(codes(4001, 256))
        + list(32, "", n -> "(x OR " + quoted("D" + n, 3) + ") THEN ")
        + "(%s OR %s)".formatted(codes(1 + rest / 256, 256), quoted("", rest % 256));
  }

  private static String branches(int steps, int inEach) {
    return list(
        Math.ceilDiv(steps, inEach),
        " OR ",
        n ->
            "(\"A\""
                + " THEN WITHIN %d DAYS \"A\""
                    .formatted(n + 1)
                    .repeat(Math.min(inEach, steps - n * inEach) - 1)
                + ")");
  }

  private static String guard(int number) {
    return "\"A\" WITHIN %d DAYS BEFORE IT".formatted(number + 1);
  }

  private static String codes(int count, int length) {
    return list(count, " OR ", n -> n == 0 ? "\"A\"" : quoted("C" + n, length));
  }

  private static String tags(int count, int event) {
    return list(count, ",", n -> quoted("k" + n, 64) + ":" + quoted(event + "-" + n, 256));
  }

  /** Of 670 bytes each, with a patient and a code of their own. */
  private static String heavyEvents(String prefix, int count) {
    return list(
        count,
        ",",
        n ->
            "{\"id\":%s,\"patient\":%<s,\"code\":%s,\"time\":\"2020-01-01\"}"
                .formatted(quoted(prefix + n, 256), quoted(prefix + n, 105)));
  }

  private static String padded(String body) {
    assertThat(body.length()).isBetween(63 << 20, 64 << 20);
    return Strings.padStart(body, 64 << 20, ' ');
  }

  private static String part(String events, String id, String sites) {
    return "{\"events\":[%s],\"correction\":{\"id\":\"%s\",\"sites\":[%s]}}"
        .formatted(events, id, sites);
  }

  private static String event(String fields) throws IOException {
    JsonNode usual =
        Json.MAPPER.valueToTree(
            Map.of("patient", "q", "code", "E", "time", "2020-01-01", "value", 1));
    return Json.MAPPER.readerForUpdating(usual).readValue(fields).toString();
  }

  private static String quoted(String start, int length) {
    return '"' + Strings.padEnd(start, length, 'x') + '"';
  }

  private static String wide(int length) {
    return WIDE_LETTER.repeat(length);
  }

  private static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
  }

  private static void load(String site, int count, IntFunction<Event> events) {
    CLUSTER
        .client()
        .load(
            site,
            out -> {
              var stream = new EventStreamWriter(out);
              for (int n = 0; n < count; n++) {
                stream.write(events.apply(n));
              }
              stream.finish();
            });
  }

  private static HttpResponse<String> query(String text, String... options) {
    var body = Json.MAPPER.createObjectNode().put("query", text).put("timeoutMs", 120_000);
    List.of(options).forEach(option -> body.put(option, true));
    return CLUSTER.ask("gateway-1", "POST", "/v1/queries", body.toString());
  }

  private static HttpResponse<String> save(String name, String text) {
    var body = Json.MAPPER.createObjectNode().put("name", name).put("query", text);
    return CLUSTER.ask("gateway-1", "POST", "/v1/definitions", body.toString());
  }

  private static HttpResponse<String> write(String events) {
    return post("a-1", "{\"events\":[" + events + "]}");
  }

  private static HttpResponse<String> post(String replica, String body) {
    return CLUSTER.ask(replica, "POST", "/v1/events", body);
  }

  private static void assertServed(HttpResponse<String> reply) {
    assertThat(reply.statusCode()).as(Ascii.truncate(reply.body(), 500, "")).isEqualTo(200);
  }

  private static void assertCount(HttpResponse<String> reply, int count) throws IOException {
    assertServed(reply);
    assertThat(Json.MAPPER.readTree(reply.body()).required("count").asInt()).isEqualTo(count);
  }

  /** For a limit that goes by the heap, and that the manual gives only roughly. */
  private static void assertCountOrTooCostly(HttpResponse<String> reply) throws IOException {
    if (reply.statusCode() == 413) {
      assertThat(reply.body()).contains("too_costly");
    } else {
      assertCount(reply, 1);
    }
  }

  private static void assertRefused(HttpResponse<String> reply, int limit) {
    String text = Ascii.truncate(reply.body(), 500, "");
    assertThat(reply.statusCode()).as(text).isIn(400, 413);
    assertThat(text.replace(",", "")).contains(String.valueOf(limit));
  }
}
