package org.halvern.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.client.QueryRequest;
import org.halvern.client.RecordsClient;
import org.halvern.client.ReportResult;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A researcher's study through the command, with only an address and a token. */
class StudiesTest {
  private static final String TREATED =
      "BY DAY; \"DRUG\" LASTING UNTIL THE EARLIEST OF (200 DAYS AFTER IT, THE NEXT \"DEATH\"); ";
  private static final String LATEST = "THE LATEST \"A1C\" WITHIN 365 DAYS BEFORE IT";
  private static final String BINS =
      "REPORT " + LATEST + " IN BINS FROM 5 TO 9 EVERY 0.5 \"%\" CALLED \"HbA1c\";";
  private static final String RATE =
      "REPORT RATE OF \"BLEED\" BY AGE EVERY 10, YEAR CALLED \"Bleeds\";";
  private static final String HOME = "REPORT SITE OF " + LATEST + " CALLED \"Home\";";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a,b", "--replicas=1", "--ledgers=1", "--gateways=1");

  private static String researcher;

  @BeforeAll
  static void load() throws IOException {
    load(
        "a",
        """
        leap,PERSON:birth,1964-02-29,,
        leap,DRUG,2023-12-01,,
        leap,A1C,2023-11-01,7.5,%
        leap,BLEED,2024-02-29,,
        twice,DRUG,2023-01-01,,
        twice,DRUG,2023-06-01,,
        twice,A1C,2022-10-01,8,%
        """
            + crowd("CROWD,2024-01-01")
            + crowd("PERSON:sex:male,1970-01-01"));
    load(
        "b",
        """
        leap,PERSON:sex:female,1964-02-29,,
        leap,A1C,2023-11-01,6.5,%
        leap,A1C,2023-11-20,42,mmol/mol
        leap,BLEED,2023-12-31T23:30:00-05:00,,
        leap,BLEED,2024-02-29T12:00:00Z,,
        leap,DEATH,2024-03-01,,
        leap,CROWD,2024-01-01,,
        twice,DEATH,2023-01-31,,
        twice,DEATH,2023-06-01,,
        twice,BLEED,2023-06-01,,
        twice,A1C,2022-12-01,<5,%
        old,PERSON:birth,0001-07-01,,
        old,ANCIENT,0001-07-01,,
        """);
    researcher = token("ada", "--role=members,sites");
  }

  private static String crowd(String event) {
    return IntStream.range(0, 60)
        .mapToObj(number -> "c" + number + "," + event + ",,\n")
        .collect(joining());
  }

  private static void load(String site, String rows) throws IOException {
    CLUSTER
        .run(
            "load",
            "--site",
            site,
            CLUSTER.file(site + ".csv", "patient,code,time,value,unit\n" + rows))
        .succeeded();
  }

  private static String token(String name, String... options) throws IOException {
    String token = CLUSTER.run("token create " + name, (Object[]) options).succeeded().out();
    return "--token-file=" + CLUSTER.file(name + ".token", token);
  }

  private static String address() {
    return CLUSTER.config().url(CLUSTER.node("gateway-1")).toString();
  }

  private static Run run(String token, String command, Object... options) {
    return Run.of(
        Stream.of(command.split(" "), new Object[] {"--gateway", address(), token}, options)
            .flatMap(Arrays::stream)
            .toArray());
  }

  private static List<ReportResult> reports(String query) {
    return CLUSTER.client().query(QueryRequest.of(query)).requireComplete().reports();
  }

  @Test
  void ratesSplitAtNewYearAndOnALeapBirthdayAndCountEveryPeriod() {
    var rates = (ReportResult.Stratified) reports(TREATED + RATE).getFirst();

    assertThat(rates.whole()).isEqualTo(new ReportResult.Rate("Bleeds", 2, 3, 124));
    assertThat(rates.by()).containsExactly("age", "year");
    assertThat(rates.strata())
        .containsExactly(
            stratum("50-59", "2023", 1, 31),
            stratum("50-59", "2024", 0, 59),
            stratum("60-69", "2024", 1, 2),
            stratum("unknown", "2023", 1, 32));
    assertThat(run(researcher, "query", TREATED + RATE).succeeded().out())
        .contains("By age, year:", "1    60-69, 2024, among 1 followed");
  }

  private static ReportResult.Stratum stratum(String age, String year, int events, int days) {
    return new ReportResult.Stratum(
        List.of(age, year), 1, new ReportResult.Rate("Bleeds", 1, events, days));
  }

  @Test
  void theLatestValueInItsUnitCountsAndOfATieAcrossSitesTheHighest() {
    String guarded = "FIRST \"DRUG\" AND " + LATEST + " IS %s \"%%\"";
    JsonNode high =
        run(researcher, "query --json --members", guarded.formatted("> 7")).succeeded().json();

    assertThat(high.get("members")).hasToString("[\"leap\"]");
    assertThat(high.get("notes").toString()).contains("mmol/mol");
    assertThat(
            run(researcher, "query --json --members", guarded.formatted("< 7"))
                .json()
                .get("members"))
        .hasToString("[\"twice\"]");
    assertThat(((ReportResult.Bins) reports(TREATED + BINS).getFirst()).bins())
        .hasSize(10)
        .filteredOn(bin -> bin.count().orElseThrow() > 0)
        .extracting(ReportResult.Bin::from)
        .containsExactly(Double.NEGATIVE_INFINITY, 7.5);
    CLUSTER.run("verify", guarded.formatted("= 7.5")).succeeded();
  }

  @Test
  void anExportWithColumnsHasOneRowForEachMember() throws IOException {
    String study =
        TREATED + "REPORT TIME TO \"BLEED\" BY SEX CALLED \"=Bleed\";" + RATE + BINS + HOME;
    Path table = CLUSTER.file("study.csv", "");
    run(researcher, "cohort --columns --force", "--out", table, study).succeeded();

    assertThat(Files.readAllLines(table))
        .containsExactlyInAnyOrder(
            "patient,index_date,index_time,age,sex, =Bleed_days, =Bleed_event,Bleeds_days,Bleeds_events,HbA1c,Home",
            "leap,2023-12-01,2023-12-01T00:00:00Z,59,female,30,1,92,2,\"[7.5,8)\",b",
            "twice,2023-01-01,2023-01-01T00:00:00Z,,unknown,30,0,32,1,\"[-Inf,5)\",b");
    assertThat(CLUSTER.run("audit", "--act=columns", "--site=a").succeeded().out()).contains("ada");
    assertThat(CLUSTER.run("verify", study).succeeded().out()).contains("reports are the same");
  }

  @Test
  void columnsNeedTheirOwnNamesAndThePlainFormat() throws IOException {
    Path table = CLUSTER.file("refused.csv", "");
    assertThat(
            run(
                    researcher,
                    "cohort --columns --force",
                    "--out",
                    table,
                    TREATED + RATE + "REPORT AGE > 1 CALLED \"Bleeds_days\"")
                .expect(2)
                .err())
        .contains("two columns called \"Bleeds_days\"");
    assertThat(
            run(researcher, "cohort --columns --force --format=omop", "--out", table, TREATED)
                .expect(2)
                .err())
        .contains("format csv");
  }

  @Test
  void tooManyStrataAreRefused() {
    String study =
        "BY DAY; AS OF \"%s-01-01\"; \"ANCIENT\" LASTING UNTIL THE NEXT \"DEATH\"; REPORT RATE OF \"BLEED\" BY AGE EVERY 1, YEAR CALLED \"x\"";
    assertThat(((ReportResult.Stratified) reports(study.formatted(5001)).getFirst()).strata())
        .hasSize(10_000);
    assertThat(
            run(researcher, "query --json", study.formatted(5002))
                .expect(1)
                .json()
                .get("code")
                .asText())
        .isEqualTo("too_large");
  }

  @Test
  void aBlurredTokenSeesNoSmallStratumAndNoNewNoiseForANewName() throws IOException {
    String counter = token("counter", "--role=counts");
    String study =
        "\"CROWD\"; REPORT AGE > 1 BY SEX, (\"CROWD\" AT ANY TIME CALLED \"%1$s\") CALLED \"%1$s\"";
    JsonNode strata =
        run(counter, "query --json", study.formatted("one"))
            .succeeded()
            .json()
            .at("/reports/0/strata");

    assertThat(strata).hasSize(1);
    assertThat(strata.at("/0/labels")).hasToString("[\"male\",\"yes\"]");
    assertThat(strata.at("/0/people").asInt()).isIn(50, 55, 60, 65, 70);
    assertThat(strata.at("/0/count").asText()).isEqualTo("at most 22");
    for (String name : List.of("two", "three", "four")) {
      assertThat(run(counter, "query --json", study.formatted(name)).json().at("/reports/0/strata"))
          .isEqualTo(strata);
    }
    assertThat(run(counter, "query", TREATED + RATE).expect(1).err())
        .contains("may not use RATE OF");
    assertThat(
            run(counter, "query", "\"CROWD\"; REPORT AGE > 1 BY AGE EVERY 9 CALLED \"x\"")
                .expect(1)
                .err())
        .contains("AGE EVERY under 10");
    assertThat(run(counter, "query", TREATED + HOME).expect(1).err()).contains("the role sites");
  }

  @Test
  void aBlurredTokenPaysForEveryRowThatStrataCouldHave() throws IOException {
    String study = "\"CROWD\"; REPORT AGE > 1 BY SEX, AGE EVERY 10 CALLED \"x\"";
    run(token("poor", "--role=counts", "--queries-per-day=8"), "query", study).expect(1);
    String token = token("enough", "--role=counts", "--queries-per-day=9");
    run(token, "query", study).succeeded();
    assertThat(run(token, "query --json", "\"CROWD\"").expect(1).json().get("code").asText())
        .isEqualTo("daily_limit");
  }

  @Test
  void impactGivesTheCountWithoutEachCriterion() throws IOException {
    String trial = "\"DRUG\" AND AGE >= 18 < 70 AND " + LATEST + " IS < 7 \"%\" THEN \"BLEED\"";
    assertThat(
            run(researcher, "query --impact --json", trial)
                .succeeded()
                .json()
                .get("attrition")
                .valueStream()
                .map(row -> row.path("without").asText()))
        .containsExactly("", "1", "1", "");
    assertThat(run(researcher, "query --impact", trial).succeeded().out()).contains("Without it");
    assertThat(CLUSTER.run("verify", trial).succeeded().out()).contains("attrition, impact,");

    String counter = token("impact", "--role=counts", "--queries-per-day=4");
    String crowd = "\"CROWD\" AND NOT \"DRUG\" AND \"PERSON:sex:female\"";
    assertThat(
            run(counter, "query --impact --json", crowd)
                .succeeded()
                .json()
                .at("/attrition/2/without"))
        .isEqualTo(
            run(counter, "query --json", "\"CROWD\" AND NOT \"DRUG\"")
                .succeeded()
                .json()
                .get("count"));
    run(counter, "query", crowd).expect(1);
    assertThat(
            run(researcher, "query --impact", "\"DRUG\"" + " AND AGE > 1".repeat(65))
                .expect(2)
                .err())
        .contains("at most 64 criteria");
  }

  @Test
  void aKeptStudyIsShownRerunAndDropped() throws IOException {
    String keeper = token("keeper", "--role=members,sites,keep");
    String study = TREATED + RATE + HOME;
    JsonNode kept = run(keeper, "query --keep --impact --json", study).succeeded().json();
    String id = kept.at("/record/id").asText();

    JsonNode record = run(researcher, "records show", id).succeeded().json();
    assertThat(record.get("options")).hasToString("{\"impact\":true}");
    assertThat(record.get("answer"))
        .isEqualTo(((ObjectNode) kept).without(List.of("record", "stats")));
    assertThat(kept.at("/snapshot/keptUntil")).isEqualTo(record.get("keptUntil"));
    assertThat(run(researcher, "rerun", id).succeeded().out()).contains("as it was kept");
    assertThat(CLUSTER.run("snapshots show").succeeded().out()).contains("Kept by 1 record");
    assertThat(run(researcher, "records list").succeeded().out()).doesNotContain(id);
    assertThat(run(token("no-sites", "--role=members"), "rerun", id).expect(1).err())
        .contains("the role sites");
    run(researcher, "query --keep", study).expect(1);
    run(keeper, "query --keep --members", study).expect(2);
    run(researcher, "records drop", id).expect(1);
    run(keeper, "records drop", id).succeeded();
    run(keeper, "records show", id).expect(1);
  }

  @Test
  void aRetryGetsTheFirstReplyOfEvenALargeRecord() throws Exception {
    String body = "{\"keep\": true, \"query\": \"\\\"LATE\\\" -- %s\"}";
    String large = body.formatted("\\u0001".repeat(690_000));
    HttpResponse<String> first = postWithOneKey(large);
    load("a", "late,LATE,2024-01-01,,\n");

    assertThat(first.statusCode()).as(first.body()).isEqualTo(200);
    assertThat(postWithOneKey(large).body()).isEqualTo(first.body());
    assertThat(postWithOneKey(body.formatted("\\u0001".repeat(699_000))).statusCode())
        .isEqualTo(413);
    RecordsClient records = CLUSTER.client().records();
    assertThat(records.list()).hasSize(1);
    String id = records.list().getFirst().id();
    assertThat(records.get(id).answer().count()).isZero();
    assertThat(records.rerun(QueryRequest.ofRecord(id)).differences()).isEmpty();
    records.drop(id);
  }

  private static HttpResponse<String> postWithOneKey(String body) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(URI.create(address() + "/v1/queries"))
              .header("Authorization", "Bearer " + CLUSTER.directory().readAdminToken())
              .header("Idempotency-Key", "one")
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void aRecruitersTokenFetchesOneListAndNothingElse() throws IOException {
    run(
            researcher,
            "definitions save",
            "trial",
            TREATED + RATE + "REPORT SITE OF THE EARLIEST \"A1C\" AT ANY TIME CALLED \"Home\"")
        .succeeded();
    run(researcher, "definitions save", "homeless", TREATED).succeeded();
    String id = run(researcher, "query --json", TREATED).json().at("/snapshot/id").asText();
    String nurse = token("nurse", "--role=recruit:a:trial@1:" + id);
    String snapshot = "--snapshot=" + id;

    assertThat(run(nurse, "recruit --site=a", snapshot, "trial@1").succeeded().out().lines())
        .containsExactly("leap", "twice");
    assertThat(CLUSTER.run("recruit --site=b", snapshot, "trial@1").succeeded().out()).isEmpty();
    assertThat(CLUSTER.run("audit", "--act=recruit", "--site=b").succeeded().out())
        .contains("nurse");
    assertThat(CLUSTER.run("audit", "--act=members").succeeded().out())
        .contains("nurse", "recruit:a");
    assertThat(
            List.of(
                run(nurse, "recruit --site=b", snapshot, "trial@1"),
                run(nurse, "recruit --site=a", snapshot, "homeless@1"),
                run(nurse, "recruit --site=a", "--snapshot=1-a", "trial@1"),
                run(nurse, "query", "SAVED \"trial@1\""),
                run(researcher, "recruit --site=a", snapshot, "trial@1")))
        .allSatisfy(refused -> assertThat(refused.expect(1).err()).contains("this token may not"));
    assertThat(CLUSTER.run("recruit --site=a", snapshot, "homeless@1").expect(2).err())
        .contains("exactly one REPORT SITE OF");
    assertThat(CLUSTER.run("recruit --site=c", snapshot, "trial@1").expect(2).err())
        .contains("none of that snapshot's sites");
  }

  @Test
  void aRecruiterGetsTheListThatWasCountedAndIsToldOfNoRareUnit() throws IOException {
    load("a", crowd("LAB:common,2020-01-01").replace(",,", ",8,%"));
    load("b", "one,LAB:rare,2020-01-01,9,mmol/mol\n");
    String home = "; REPORT SITE OF THE LATEST \"LAB:*\" AT ANY TIME CALLED \"Home\"";
    run(researcher, "definitions save", "open", "FIRST (\"LAB:*\" > 7)" + home).succeeded();
    run(researcher, "definitions save", "wrong", "(\"LAB:*\" > 7 \"kg\")" + home).succeeded();
    String counter = token("blurred-planner", "--role=counts,sites");
    String id = run(counter, "query --json", "SAVED \"open@1\"").json().at("/snapshot/id").asText();
    String roles =
        "--role=recruit:a:open@1:%1$s,recruit:b:open@1:%1$s,recruit:a:wrong@1:%1$s".formatted(id);
    String nurse = token("second-nurse", roles);
    String snapshot = "--snapshot=" + id;

    assertThat(run(nurse, "recruit --site=a", snapshot, "open@1").succeeded().out().lines())
        .hasSize(60);
    assertThat(run(nurse, "recruit --site=b", snapshot, "open@1").succeeded().out()).isEmpty();
    assertThat(run(nurse, "recruit --site=a", snapshot, "wrong@1").expect(2).err())
        .contains("gives no list")
        .doesNotContain("LAB:rare", "mmol");
  }

  @Test
  void noTokenIsMadeForAVersionThatAnyoneCouldStillSave() {
    assertThat(CLUSTER.run("token create early", "--role=recruit:a:unsaved@1:1-a").expect(2).err())
        .contains("no definition unsaved@1 is saved");
  }

  @Test
  void theAuditOfMembersHasListsOfIndexDates() {
    CLUSTER.ask(
        "gateway-1", "POST", "/v1/queries", "{\"query\": \"\\\"DATED\\\"\", \"index\": true}");
    assertThat(CLUSTER.run("audit", "--act=members").succeeded().out()).contains("DATED");
  }

  @Test
  void definitionsAndCodesNeedNoFolder() {
    assertThat(run(researcher, "definitions save", "treated", TREATED).succeeded().out())
        .contains("treated@1");
    assertThat(run(researcher, "definitions show", "treated@1").succeeded().out())
        .contains("DEATH");
    assertThat(run(researcher, "definitions list").succeeded().out()).contains("treated@1");
    Browser.eventually(() -> assertThat(run(researcher, "codes", "CROWD").out()).contains("CROWD"));
  }

  /** Each is refused by its text, so nothing is sent. */
  @ParameterizedTest
  @CsvSource({
    "http://gateway.invalid:7000, plain HTTP",
    "http://127.0.0.1.invalid, plain HTTP",
    "gateway.invalid:7000, takes an address",
    "https://ada:secret@gateway.invalid, takes an address",
    "https://gateway.invalid/v1/queries, takes an address",
    "https://two words, takes an address"
  })
  void anUnsafeOrUnsoundAddressIsRefused(String address, String message) {
    assertThat(Run.of("query", "--gateway", address, researcher, "\"A\"").expect(2).err())
        .contains(message)
        .doesNotContain("secret");
  }

  @Test
  void aCommandTakesEitherAFolderOrAnAddress() {
    assertThat(CLUSTER.run("query", "--gateway", address(), "\"A\"").expect(2).err())
        .contains("one or the other");
    assertThat(Run.of("query", "\"A\"").expect(2).err()).contains("--dir", "--gateway");
  }
}
