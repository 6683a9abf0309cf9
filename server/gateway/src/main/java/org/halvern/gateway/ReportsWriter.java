package org.halvern.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.halvern.gateway.privacy.Disclosure;
import org.halvern.gateway.privacy.Tally;
import org.halvern.match.merge.Cell;
import org.halvern.model.query.CohortReport;

/** Writes a complete answer's {@code reports}. */
record ReportsWriter(QueryResult answer, Disclosure disclosure, JsonGenerator json) {
  private static final double DAYS_PER_YEAR = 365.25;

  /** Those who leave on one day. */
  private static final class Leavers {
    long events;
    long censored;
  }

  /** How many counts a blurred token gets of them. */
  static int rows(List<CohortReport> reports) {
    return reports.stream().mapToInt(report -> report instanceof CohortReport.TimeTo ? 2 : 1).sum();
  }

  void write() throws IOException {
    var tallies = new Tallies(answer);
    List<CohortReport> reports = answer.query().query().reports();
    Map<Integer, List<Cell>> curves =
        answer.findings().cells().stream()
            .filter(Cell::isOfCurve)
            .collect(Collectors.groupingBy(Cell::report));
    json.writeArrayFieldStart("reports");
    for (int report = 0; report < reports.size(); report++) {
      json.writeStartObject();
      json.writeStringField("name", reports.get(report).name());
      Tally members = tallies.reported(Cell.Table.REPORTED, report);
      if (reports.get(report) instanceof CohortReport.TimeTo) {
        json.writeObjectField("people", disclosure.count(members));
        json.writeObjectField(
            "events", disclosure.count(tallies.reported(Cell.Table.OUTCOMES, report)));
        // Each step of a curve, and each change of the person-years, can be one patient.
        if (!disclosure.blurs()) {
          curve(members.count(), leaversByDay(curves.getOrDefault(report, List.of())));
        }
      } else {
        json.writeObjectField("count", disclosure.count(members));
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static SortedMap<Integer, Leavers> leaversByDay(List<Cell> cells) {
    SortedMap<Integer, Leavers> leavers = new TreeMap<>();
    for (Cell cell : cells) {
      boolean hadOutcome = cell.table() == Cell.Table.OUTCOMES_BY_DAY;
      Leavers day = leavers.computeIfAbsent(cell.day(), _ -> new Leavers());
      day.events += hadOutcome ? cell.count() : 0;
      day.censored += hadOutcome ? 0 : cell.count();
    }
    return leavers;
  }

  /** Kaplan and Meier's estimate, and the person-years. */
  private void curve(long people, SortedMap<Integer, Leavers> byDay) throws IOException {
    long atRisk = people;
    long days = 0;
    double survival = 1;
    json.writeArrayFieldStart("curve");
    for (var day : byDay.entrySet()) {
      Leavers leavers = day.getValue();
      survival *= (double) (atRisk - leavers.events) / atRisk;
      json.writeStartObject();
      json.writeNumberField("day", day.getKey());
      json.writeNumberField("atRisk", atRisk);
      json.writeNumberField("events", leavers.events);
      json.writeNumberField("censored", leavers.censored);
      json.writeNumberField("survival", survival);
      json.writeEndObject();
      atRisk -= leavers.events + leavers.censored;
      days += day.getKey() * (leavers.events + leavers.censored);
    }
    json.writeEndArray();
    json.writeNumberField("personYears", days / DAYS_PER_YEAR);
  }
}
