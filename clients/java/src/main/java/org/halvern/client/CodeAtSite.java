package org.halvern.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.YearMonth;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A row of an answer's coverage.
 *
 * @param patients empty if the token may only know that they are few
 * @param from the first steady month, if there is one; {@code to} is the last
 */
public record CodeAtSite(
    String code,
    String site,
    OptionalLong patients,
    Optional<YearMonth> from,
    Optional<YearMonth> to) {
  static CodeAtSite of(JsonNode row) {
    return new CodeAtSite(
        row.required("code").asText(),
        row.required("site").asText(),
        ClientJson.count(row.required("patients")),
        month(row.path("from")),
        month(row.path("to")));
  }

  private static Optional<YearMonth> month(JsonNode text) {
    return Optional.ofNullable(text.textValue()).map(YearMonth::parse);
  }
}
