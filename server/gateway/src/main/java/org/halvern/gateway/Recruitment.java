package org.halvern.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.halvern.language.DataChecks;
import org.halvern.match.merge.Member;
import org.halvern.match.merge.ReportTotals;
import org.halvern.match.report.Aggregate;
import org.halvern.match.report.HomeSites;
import org.halvern.match.report.ReportColumns;
import org.halvern.model.Refusal;
import org.halvern.model.SavedDefinition;
import org.halvern.model.query.CohortReport;
import org.halvern.model.query.Selectors;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenRole;
import org.halvern.node.http.Json;
import org.halvern.node.http.StreamedReply;

/**
 * {@code POST /v1/recruits}: the members that a saved definition gives to one site. The reply holds
 * nothing else, since the hospital that fetches it may not query.
 */
record Recruitment(QueryBody query, String site) {
  private static final List<String> FIELDS = List.of("site", "snapshot", "definition", "timeoutMs");

  /** A pseudonym as text, and its place in the list that is sorted. */
  private static final int HEAP_PER_RECRUIT = 96;

  private static final String UNSOUND =
      "this definition gives no list on that snapshot, which has %s; a token with the roles members and sites is told more when it runs the definition";

  static Recruitment from(JsonNode body, Principal who) {
    for (var field : body.properties()) {
      if (!FIELDS.contains(field.getKey())) {
        throw QueryBody.bad(
            field.getKey(), "is no field of this request; use " + String.join(", ", FIELDS));
      }
    }
    String site = required(body, "site");
    String snapshot = required(body, "snapshot");
    SavedDefinition.Id definition =
        SavedDefinition.Id.parse(required(body, "definition"))
            .orElseThrow(
                () ->
                    QueryBody.bad(
                        "definition",
                        "must be a saved definition's name and version, such as trial@2"));
    who.require(Permission.recruit(site, definition, snapshot));
    ObjectNode query = Json.MAPPER.createObjectNode();
    query.put("query", "SAVED " + Selectors.quote(definition.toString())).put("snapshot", snapshot);
    query.set("timeoutMs", body.get("timeoutMs"));
    return new Recruitment(QueryBody.from(query).forRecruitsOf(site), site);
  }

  private static String required(JsonNode body, String field) {
    return QueryBody.text(body, field).orElseThrow(() -> QueryBody.bad(field, "is missing"));
  }

  /** Whom the query is run as. It has their name, and gives exact members by site. */
  static Principal actingFor(Principal who) {
    List<TokenRole> roles =
        Stream.of("members", "sites").flatMap(role -> TokenRole.parse(role).stream()).toList();
    return new Principal(
        who.name(), roles, who.expires(), who.requestsPerMinute(), who.shownName());
  }

  static void checkHasOneSiteReport(List<CohortReport> reports) {
    long found = reports.stream().filter(CohortReport.SiteOf.class::isInstance).count();
    if (found != 1) {
      throw QueryBody.bad(
          "definition",
          "must have exactly one REPORT SITE OF, which gives each member to a site, and it has "
              + found);
    }
  }

  /** Its text names nothing that is stored. */
  static final class MixedUnits extends Refusal {
    private static final long serialVersionUID = 1;

    private MixedUnits() {
      super(Kind.BAD_INPUT, UNSOUND.formatted("units that do not suit one of its comparisons"));
    }
  }

  /** Like the checks of any query, but the hospital may not learn what another one stores. */
  static void checkData(QueryResult answer) {
    if (!answer.isComplete()) {
      return;
    }
    DataChecks checks = answer.query().dataChecks();
    try {
      checks.checkConcepts(answer.census());
    } catch (Refusal _) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, UNSOUND.formatted("rows whose concept is unclear"));
    }
    try {
      checks.checkUnits(answer.census(), /* ofAllSites= */ true);
    } catch (Refusal _) {
      throw new MixedUnits();
    }
  }

  /** What sending takes, besides the answer. */
  long heapBytes(QueryResult answer) {
    return answer.isComplete()
        ? HEAP_PER_RECRUIT
            * HomeSites.membersAt(
                place(answer), ReportTotals.in(answer.findings()).of(reportsBefore(answer).size()))
        : 0;
  }

  void send(GuardedAnswer guarded) throws IOException {
    Context http = guarded.http();
    QueryResult answer = guarded.result();
    if (!answer.isComplete()) {
      ObjectNode body = Json.MAPPER.createObjectNode().put("status", "incomplete");
      Sets.difference(answer.missingSites(), answer.withheldSites())
          .forEach(body.putArray("missingSites")::add);
      Json.send(http, 503, body);
      return;
    }
    int place = place(answer);
    int column = ReportColumns.countFor(reportsBefore(answer).stream().map(Aggregate::of).toList());
    List<String> patients =
        Streams.stream(answer.findings().eachMember())
            .filter(member -> member.columns()[column] == place)
            .map(Member::name)
            .sorted()
            .toList();
    StreamedReply.send(
        http, Json.CONTENT_TYPE, out -> Json.MAPPER.writeValue(out, Map.of("patients", patients)));
  }

  private int place(QueryResult answer) {
    int place = List.copyOf(answer.snapshot().sites().keySet()).indexOf(site);
    if (place < 0) {
      throw QueryBody.bad("site", "is none of that snapshot's sites");
    }
    return place;
  }

  private static List<CohortReport> reportsBefore(QueryResult answer) {
    return answer.query().query().reports().stream()
        .takeWhile(report -> !(report instanceof CohortReport.SiteOf))
        .toList();
  }
}
