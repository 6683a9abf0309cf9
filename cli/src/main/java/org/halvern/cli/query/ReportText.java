package org.halvern.cli.query;

import static org.halvern.cli.common.HalvernCommand.printable;
import static org.halvern.cli.query.AnswerText.shownCount;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Locale;
import org.halvern.client.Answer;

/** An answer's reports as a person reads them. */
final class ReportText {
  /** The JSON has all of a longer curve. */
  private static final int MOST_DAYS_SHOWN = 12;

  private ReportText() {}

  static void print(Answer answer, PrintWriter out) {
    out.println("Reports:");
    long members = answer.body().path("count").asLong();
    for (JsonNode report : answer.body().path("reports")) {
      String name = printable(report.path("name").asText());
      if (report.has("count")) {
        JsonNode count = report.path("count");
        String share =
            answer.isBlurred() || members == 0
                ? ""
                : " (%s%%)".formatted(Figures.shown(100.0 * count.asLong() / members, 1, 2));
        out.printf("%14s  %s%s%n", shownCount(count), name, share);
      } else {
        out.printf(
            "%14s  %s, of %s followed%s%n",
            shownCount(report.path("events")),
            name,
            shownCount(report.path("people")),
            rate(report));
        printCurve(report.path("curve"), out);
      }
    }
  }

  private static String rate(JsonNode report) {
    double years = report.path("personYears").asDouble();
    return years == 0
        ? ""
        : " for %s person-years: %s in 100 person-years"
            .formatted(
                Figures.shown(years, 1, 1),
                Figures.shown(100 * report.path("events").asDouble() / years, 1, 2));
  }

  private static void printCurve(JsonNode curve, PrintWriter out) {
    int shown = Math.min(curve.size(), MOST_DAYS_SHOWN);
    if (shown > 0) {
      out.printf("%22s %12s %10s%n", "Day", "At risk", "Survival");
    }
    for (int line = 0; line < shown; line++) {
      JsonNode day = curve.get(line * (curve.size() - 1) / Math.max(1, shown - 1));
      out.printf(
          Locale.ROOT,
          "%22s %12s %10s%n",
          shownCount(day.path("day")),
          shownCount(day.path("atRisk")),
          Figures.shown(day.path("survival").asDouble(), 4, 1));
    }
    if (shown < curve.size()) {
      out.printf(Locale.ROOT, "%16sThe JSON has all %,d days.%n", "", curve.size());
    }
  }
}
