package org.halvern.gateway;

import static java.util.function.Predicate.not;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.formats.atlas.AtlasDefinition;
import org.halvern.gateway.run.Question;
import org.halvern.language.ParsedQuery;
import org.halvern.match.plan.Planner;
import org.halvern.model.Refusal;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/queries}.
 *
 * @param text for an ATLAS definition, its query with concept ids in place of codes
 * @param recruiter the site whose list of recruits is asked for
 */
record QueryBody(
    String text,
    Optional<AtlasDefinition> atlas,
    Set<Option> asked,
    SiteChoice sites,
    TimeOptions time,
    Optional<String> snapshot,
    Duration timeout,
    Duration siteWait,
    Optional<String> recruiter) {

  /** What can be asked for besides the count. All but an export are flags of the body. */
  enum Option {
    EXPORT,
    MEMBERS,
    INDEX,
    ATTRITION,
    BREAKDOWN,
    COLUMNS,
    IMPACT,
    KEEP,
    EXPLAIN;

    String field() {
      return Ascii.toLowerCase(name());
    }
  }

  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(9);
  private static final Duration LONGEST_TIMEOUT = Duration.ofHours(1);
  private static final List<String> FIELDS =
      List.of(
          "query",
          "atlas",
          "members",
          "attrition",
          "impact",
          "index",
          "breakdown",
          "explain",
          "keep",
          "sites",
          "bySite",
          "newSince",
          "coverage",
          "snapshot",
          "timeoutMs",
          "waitMs",
          EarlyCounts.RUN_ID);

  static QueryBody from(JsonNode body) {
    return from(body, FIELDS);
  }

  /** An unknown field is refused: a misspelt "snapshot" would otherwise change the cohort. */
  static QueryBody from(JsonNode body, List<String> fields) {
    for (var field : body.properties()) {
      if (!fields.contains(field.getKey())) {
        throw bad(field.getKey(), "is no field of a query; use " + String.join(", ", fields));
      }
    }
    Optional<String> text = text(body, "query");
    Optional<AtlasDefinition> atlas = field(body, "atlas").map(AtlasDefinition::new);
    if (text.isPresent() && atlas.isPresent()) {
      throw bad("atlas", "stands in place of \"query\"; give one of the two");
    }
    if (flag(body, "impact") && field(body, "newSince").isPresent()) {
      throw bad("impact", "cannot be asked with \"newSince\"; leave out one of the two");
    }
    for (String field : List.of("members", "index", "newSince")) {
      if (flag(body, "keep")
          && field(body, field).filter(not(BooleanNode.FALSE::equals)).isPresent()) {
        throw bad(
            "keep",
            "cannot be asked with \"%s\", since a record holds only the totals of one snapshot"
                .formatted(field));
      }
    }
    return new QueryBody(
        text.or(() -> atlas.map(AtlasDefinition::queryByIds))
            .orElseThrow(() -> bad("query", "is missing")),
        atlas,
        Stream.of(Option.values())
            .filter(option -> flag(body, option.field()))
            .collect(Sets.toImmutableEnumSet()),
        SiteChoice.of(field(body, "sites"), flag(body, "bySite")),
        new TimeOptions(text(body, "newSince"), flag(body, "coverage")),
        text(body, "snapshot"),
        timeout(body),
        millis(body, "waitMs", 0).orElse(Duration.ZERO),
        Optional.empty());
  }

  /** With all that an exported cohort's table and record need. */
  QueryBody forExport() {
    return with(Option.EXPORT, Option.ATTRITION, Option.INDEX);
  }

  QueryBody with(Option... more) {
    return new QueryBody(
        text,
        atlas,
        Sets.immutableEnumSet(Sets.union(asked, Set.of(more))),
        sites,
        time,
        snapshot,
        timeout,
        siteWait,
        recruiter);
  }

  QueryBody forRecruitsOf(String site) {
    return new QueryBody(
        text, atlas, asked, sites, time, snapshot, timeout, siteWait, Optional.of(site));
  }

  boolean members() {
    return asked.contains(Option.MEMBERS);
  }

  boolean attrition() {
    return asked.contains(Option.ATTRITION) || impact();
  }

  boolean impact() {
    return asked.contains(Option.IMPACT);
  }

  boolean recruit() {
    return recruiter.isPresent();
  }

  boolean keep() {
    return asked.contains(Option.KEEP);
  }

  /** Whether its options take the role {@code sites}. */
  boolean tellsOfSites() {
    return sites.tellsOfSites() || time.coverage();
  }

  Question.Rows rows() {
    return impact()
        ? Question.Rows.IMPACT
        : attrition() ? Question.Rows.ATTRITION : Question.Rows.NONE;
  }

  /** Refuses a query that cannot give what is asked of it. */
  void checkSuits(ParsedQuery query) {
    if (impact() && query.criterionCount() > ParsedQuery.MOST_CRITERIA) {
      throw bad(
          "impact",
          "takes at most %d criteria, and this query has %d; gather some in ALL OF (...)"
              .formatted(ParsedQuery.MOST_CRITERIA, query.criterionCount()));
    } else if (columns()) {
      ColumnsTable.checkHeadings(query.query().reports());
    } else if (recruit()) {
      Recruitment.checkHasOneSiteReport(query.query().reports());
    }
  }

  boolean index() {
    return asked.contains(Option.INDEX);
  }

  boolean breakdown() {
    return asked.contains(Option.BREAKDOWN);
  }

  boolean columns() {
    return asked.contains(Option.COLUMNS);
  }

  boolean explain() {
    return asked.contains(Option.EXPLAIN);
  }

  boolean export() {
    return asked.contains(Option.EXPORT);
  }

  /** What its plan must give of each member. */
  Planner.Output output() {
    if (columns() || recruit()) {
      return breakdown() ? Planner.Output.BREAKDOWN_AND_COLUMNS : Planner.Output.COLUMNS;
    } else if (breakdown()) {
      return index() ? Planner.Output.BREAKDOWN_AND_INDEX : Planner.Output.BREAKDOWN;
    }
    return export()
        ? Planner.Output.DATED_INDEX
        : index() ? Planner.Output.INDEX : Planner.Output.NONE;
  }

  QueryBody at(String snapshotId) {
    return new QueryBody(
        text, atlas, asked, sites, time, Optional.of(snapshotId), timeout, siteWait, recruiter);
  }

  /** Without building the body, which may be anyone's. Empty if it is unsound. */
  static Optional<Duration> timeoutIn(InputStream body) {
    try (JsonParser json =
        Json.MAPPER.createParser(ByteStreams.limit(body, QueryRoute.MAX_BODY_BYTES))) {
      json.disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
      if (json.nextToken() != JsonToken.START_OBJECT) {
        return Optional.empty();
      }
      for (String field; (field = json.nextFieldName()) != null; json.skipChildren()) {
        if (json.nextToken().isNumeric() && field.equals("timeoutMs")) {
          long millis = Math.clamp((long) json.getDoubleValue(), 1, LONGEST_TIMEOUT.toMillis());
          return Optional.of(Duration.ofMillis(millis));
        }
      }
      return Optional.of(DEFAULT_TIMEOUT);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** What it asks for besides the count. */
  List<String> options() {
    List<String> options = new ArrayList<>();
    for (Option option : Option.values()) {
      boolean isImplied = option == Option.MEMBERS && export();
      if ((asked.contains(option) || isImplied) && option != Option.EXPLAIN) {
        options.add(option.field());
      }
    }
    recruiter.ifPresent(site -> options.addAll(List.of("recruit", "recruit:" + site)));
    if (!sites.names().isEmpty()) {
      options.add("sites");
    }
    if (sites.bySite()) {
      options.add("bySite");
    }
    options.addAll(time.names());
    return options;
  }

  private static Optional<JsonNode> field(JsonNode body, String name) {
    return Optional.ofNullable(body.get(name)).filter(value -> !value.isNull());
  }

  static Optional<String> text(JsonNode body, String name) {
    Optional<JsonNode> value = field(body, name);
    if (value.isPresent() && !value.get().isTextual()) {
      throw bad(name, "must be text");
    }
    return value.map(JsonNode::textValue);
  }

  private static boolean flag(JsonNode body, String name) {
    Optional<JsonNode> value = field(body, name);
    if (value.isPresent() && !value.get().isBoolean()) {
      throw bad(name, "must be true or false");
    }
    return value.isPresent() && value.get().booleanValue();
  }

  /**
   * How long it is willing to wait for a busy network.
   *
   * @param header the request's {@link HttpServer#LOAD_WAIT_HEADER}
   */
  Duration loadWait(@Nullable String header) {
    Long millis = header == null ? Long.valueOf(0) : Longs.tryParse(header);
    if (millis == null || millis < 0 || millis > LONGEST_TIMEOUT.toMillis()) {
      throw bad(
          HttpServer.LOAD_WAIT_HEADER,
          "must be a whole number from 0 to " + LONGEST_TIMEOUT.toMillis());
    }
    return Comparators.max(siteWait, Duration.ofMillis(millis));
  }

  private static Duration timeout(JsonNode body) {
    return millis(body, "timeoutMs", 1).orElse(DEFAULT_TIMEOUT);
  }

  private static Optional<Duration> millis(JsonNode body, String name, int least) {
    return field(body, name)
        .map(
            value -> {
              double millis = value.canConvertToExactIntegral() ? value.doubleValue() : -1;
              if (millis < least || millis > LONGEST_TIMEOUT.toMillis()) {
                throw bad(
                    name,
                    "must be a whole number from %d to %d"
                        .formatted(least, LONGEST_TIMEOUT.toMillis()));
              }
              return Duration.ofMillis((long) millis);
            });
  }

  static Refusal bad(String field, String problem) {
    return new Refusal(Refusal.Kind.BAD_INPUT, "\"" + field + "\" " + problem);
  }
}
