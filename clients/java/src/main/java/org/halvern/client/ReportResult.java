package org.halvern.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/** What one REPORT came to. A count is empty if the token may only know that it is low. */
public sealed interface ReportResult {
  String name();

  /** The members at whose index a guard holds. */
  record Row(String name, OptionalLong count) implements ReportResult {}

  /** The time to an outcome. A token with blurred counts gets no person-years and no curve. */
  record TimeTo(
      String name,
      OptionalLong people,
      OptionalLong events,
      OptionalDouble personYears,
      List<Day> curve)
      implements ReportResult {}

  /** A day on which someone's follow-up ends, with Kaplan and Meier's estimate after it. */
  record Day(int day, long atRisk, long events, long censored, double survival) {}

  static ReportResult of(JsonNode report) {
    String name = report.required("name").asText();
    if (report.has("count")) {
      return new Row(name, ClientJson.count(report.required("count")));
    }
    return new TimeTo(
        name,
        ClientJson.count(report.required("people")),
        ClientJson.count(report.required("events")),
        report.has("personYears")
            ? OptionalDouble.of(report.required("personYears").asDouble())
            : OptionalDouble.empty(),
        report
            .path("curve")
            .valueStream()
            .map(day -> ClientJson.MAPPER.convertValue(day, Day.class))
            .toList());
  }
}
