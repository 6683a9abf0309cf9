package org.halvern.formats.fhir;

import static org.halvern.formats.fhir.Elements.first;
import static org.halvern.formats.fhir.Elements.number;
import static org.halvern.formats.fhir.Elements.text;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.halvern.formats.Notation;
import org.halvern.formats.table.When;
import org.halvern.model.Times;
import org.jspecify.annotations.Nullable;

/**
 * When a resource says that its drug is taken. Supplies are counted as HL7's library
 * CumulativeMedicationDuration counts them.
 *
 * @param steps its dosage instructions
 */
record Course(JsonNode drug, List<JsonNode> steps, Notation notation) {
  private static final int MAX_DAYS = 36_500;

  /** So that 30 days that were worked out as 30.000001 are 30. */
  private static final double ROUNDING = 1e-6;

  static Course of(JsonNode drug, Notation notation) {
    JsonNode steps = first(drug, "dosageInstruction", "dosage");
    return new Course(drug, steps.isArray() ? steps.valueStream().toList() : List.of(), notation);
  }

  /** The first date that its instructions state. */
  @Nullable When start() {
    When stated = Elements.earliest(timings().map(timing -> Elements.start(timing, notation)));
    return stated != null ? stated : Elements.start(drug.path(Extensions.COURSE), notation);
  }

  /** Whether it states a Period with no end, which goes on unless its doses are counted. */
  boolean hasOpenPeriod() {
    return Stream.concat(
            timings()
                .map(timing -> timing.path("repeat"))
                .filter(repeat -> !repeat.has("count"))
                .map(repeat -> repeat.path("boundsPeriod")),
            Stream.of(drug.path(Extensions.COURSE)))
        .anyMatch(period -> period.has("start") && !period.has("end"));
  }

  @Nullable When end() {
    When stated = Elements.lastEnd(timings().toList(), notation);
    return stated != null ? stated : Elements.end(drug.path(Extensions.COURSE), notation);
  }

  /**
   * When an order's drug begins. It may have been written long before that, or entered long after.
   */
  @Nullable When startOfOrder(@Nullable When written) {
    When stated = start();
    if (written == null) {
      return stated;
    } else if (stated != null) {
      boolean isMoreExact =
          !stated.isTimed()
              && written.precision().compareTo(stated.precision()) < 0
              && stated.date() <= written.date()
              && written.date() <= stated.last().date();
      // A first step with a length and no date begins with the order.
      boolean beginsEarlier =
          written.isBefore(stated)
              && !drug.path(Extensions.COURSE).has("start")
              && !steps.isEmpty()
              && Elements.start(steps.getFirst().path("timing"), notation) == null
              && daysOf(steps.getFirst()) > 0;
      return isMoreExact || beginsEarlier ? written : stated;
    }
    JsonNode valid = drug.path("dispenseRequest").path("validityPeriod");
    When over = end() == null ? Elements.end(valid, notation) : end();
    if (over == null || !over.last().isBefore(written)) {
      return written;
    }
    When validFrom = Elements.start(valid, notation);
    return validFrom == null ? over : validFrom;
  }

  /** The days that one supply lasts, as the resource states them. NaN for none. */
  double daysSupply() {
    JsonNode supply =
        drug.has("daysSupply")
            ? drug.path("daysSupply")
            : drug.path("dispenseRequest").path("expectedSupplyDuration");
    return first(supply, "code", "unit").isMissingNode()
        ? number(supply.path("value"))
        : Elements.days(supply);
  }

  /** The end that its lengths give if it begins then. Null if {@link #end} counts instead. */
  @Nullable When endByLength(@Nullable When start) {
    When ofSteps = endOfMixedSteps(start);
    When instructed = ofSteps == null ? end() : ofSteps;
    if (instructed == null) {
      return endAfter(start, days());
    }
    // A dispense may repeat the dates of the whole order, even if that is over.
    When supplied = endAfter(start, daysDispensed());
    return start != null
            && supplied != null
            && (supplied.isBefore(instructed.last())
                || (drug.has("daysSupply") && instructed.last().isBefore(start)))
        ? supplied
        : ofSteps;
  }

  /** Null unless some steps state their end, and one that has only a length lasts longer. */
  private @Nullable When endOfMixedSteps(@Nullable When start) {
    if (timings().allMatch(timing -> Elements.end(timing, notation) == null)) {
      return null;
    }
    When last = null;
    boolean isStated = false;
    Map<Integer, List<JsonNode>> bySequence =
        steps.stream()
            .filter(step -> step.has("timing"))
            .collect(
                Collectors.groupingBy(
                    step -> step.path("sequence").asInt(), TreeMap::new, Collectors.toList()));
    for (List<JsonNode> together : bySequence.values()) {
      When next = last == null ? start : When.day(last.date() + SECONDS_PER_DAY);
      for (JsonNode step : together) {
        When from = Elements.start(step.path("timing"), notation);
        When stated = Elements.end(step.path("timing"), notation);
        When end =
            stated != null ? stated.last() : endAfter(from == null ? next : from, daysOf(step));
        if (end == null) {
          return null;
        } else if (last == null || last.isBefore(end)) {
          last = end;
          isStated = stated != null;
        }
      }
    }
    return isStated ? null : last;
  }

  /** Its last day if it begins then, or its last instant if it is timed by the hour. */
  private @Nullable When endAfter(@Nullable When start, double days) {
    if (start == null || start.isPartial() || !(days > 0 && days <= MAX_DAYS)) {
      return null;
    } else if (start.isTimed() && (days < 1 || isByTheHour())) {
      long time = start.time() + Math.round(days * SECONDS_PER_DAY);
      return new When(
          time, Times.startOfDay(time + start.ahead()), start.precision(), start.ahead());
    }
    long whole = Math.max(1, (long) Math.ceil(days - ROUNDING));
    return When.day(start.date() + (whole - 1) * SECONDS_PER_DAY);
  }

  private boolean isByTheHour() {
    return timings()
        .map(timing -> timing.path("repeat").path("boundsDuration"))
        .anyMatch(length -> length.has("value") && Elements.daysPerUnit(length) < 1);
  }

  private double days() {
    double fills = 1 + drug.path("dispenseRequest").path("numberOfRepeatsAllowed").asInt(0);
    // A dispense may repeat the instructions of the whole order, and supply only a part of it.
    return DoubleStream.of(
            drug.has("daysSupply") || daysDispensed() < daysOfSteps()
                ? daysDispensed()
                : Double.NaN,
            Elements.days(drug.path(Extensions.LENGTH)),
            daysOf(drug.path("effectiveTiming").path("repeat"), drug),
            daysOfSteps(),
            fills * daysSupply(),
            fills * daysOfQuantity(),
            Elements.days(drug.path("dispenseRequest").path("initialFill").path("duration")))
        .filter(days -> days > 0)
        .findFirst()
        .orElse(Double.NaN);
  }

  private double daysDispensed() {
    if (drug.has("daysSupply")) {
      return daysSupply();
    }
    return Elements.type(drug).equals("MedicationDispense") ? daysOfQuantity() : Double.NaN;
  }

  /** Steps follow each other by their sequence, and those of one sequence run side by side. */
  private double daysOfSteps() {
    Map<String, Double> bySequence = new HashMap<>();
    for (JsonNode step : steps) {
      double days = daysOf(step);
      // A step that only gives advice has no timing.
      if (step.has("timing") || days > 0) {
        bySequence.merge(text(step.path("sequence")), days, Math::max);
      }
    }
    return bySequence.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private static double daysOf(JsonNode step) {
    return daysOf(step.path("timing").path("repeat"), step);
  }

  private static double daysOf(JsonNode repeat, JsonNode step) {
    JsonNode bounds = first(repeat, "boundsDuration", "boundsRange");
    if (!bounds.isMissingNode()) {
      return Elements.days(bounds);
    }
    return isAsNeeded(step) ? Double.NaN : number(repeat.path("count")) / dosesPerDay(repeat);
  }

  /** Only of a single instruction with a fixed dose, in the unit of the quantity. */
  private double daysOfQuantity() {
    if (steps.size() != 1 || isAsNeeded(steps.getFirst())) {
      return Double.NaN;
    }
    JsonNode quantity =
        (drug.has("dispenseRequest") ? drug.path("dispenseRequest") : drug).path("quantity");
    JsonNode amount = steps.getFirst().path("doseAndRate").path(0);
    JsonNode dose =
        amount.has("doseRange")
            ? amount.path("doseRange").path("high")
            : amount.path("doseQuantity");
    boolean isOneUnit =
        Stream.of("code", "unit")
                .anyMatch(
                    name ->
                        dose.has(name)
                            && text(dose.path(name))
                                .replaceFirst("s$", "")
                                .equalsIgnoreCase(text(quantity.path(name)).replaceFirst("s$", "")))
            || Stream.of(dose, quantity)
                .allMatch(one -> first(one, "code", "unit").isMissingNode());
    double perDay = dosesPerDay(steps.getFirst().path("timing").path("repeat"));
    return isOneUnit
        ? number(quantity.path("value")) / (number(dose.path("value")) * perDay)
        : Double.NaN;
  }

  private static double dosesPerDay(JsonNode repeat) {
    int times = Math.max(repeat.path("timeOfDay").size(), repeat.path("when").size());
    int weekdays = repeat.path("dayOfWeek").size();
    double shareOfDays = weekdays == 0 ? 1 : weekdays / 7.0;
    if (!repeat.has("period")) {
      return times > 0 ? times * shareOfDays : Double.NaN;
    }
    double days = number(repeat.path("period")) * Elements.daysPer(text(repeat.path("periodUnit")));
    int doses = first(repeat, "frequencyMax", "frequency").asInt(Math.max(1, times));
    // Weekdays pick among the days of a daily rule, and spell out those of a weekly one.
    return days <= 1
        ? doses * shareOfDays / days
        : Math.max(doses, weekdays * Math.max(1, times)) / days;
  }

  private static boolean isAsNeeded(JsonNode step) {
    return step.path("asNeededBoolean").asBoolean() || step.has("asNeededCodeableConcept");
  }

  private Stream<JsonNode> timings() {
    return steps.stream().map(step -> step.path("timing"));
  }
}
