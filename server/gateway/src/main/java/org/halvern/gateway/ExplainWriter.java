package org.halvern.gateway;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Strategy;
import org.halvern.match.plan.Op;
import org.halvern.match.plan.Plan;
import org.halvern.match.plan.Unit;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/** Writes an answer's {@code explain}: the strategy of each pattern, and what each round cost. */
record ExplainWriter(Plan plan, Findings findings, JsonGenerator json) {
  private static final int CODES_SHOWN = 3;

  void write() throws IOException {
    json.writeObjectFieldStart("explain");
    json.writeArrayFieldStart("strategy");
    for (int unit = 0; unit < plan.units().size(); unit++) {
      strategy(plan.units().get(unit), findings.strategies().get(unit));
    }
    json.writeEndArray();
    json.writeArrayFieldStart("rounds");
    for (Findings.Round round : findings.rounds()) {
      json.writeStartObject();
      json.writeNumberField("millis", round.micros() / 1000.0);
      json.writeNumberField("patients", round.patients());
      json.writeNumberField("requestBytes", round.requestBytes());
      json.writeNumberField("summaryBytes", round.replyBytes());
      json.writeNumberField("instantsRevealed", round.instants());
      json.writeNumberField("coarseTimesRevealed", round.cells());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private void strategy(Unit unit, Strategy chosen) throws IOException {
    String steps =
        unit.isPresence()
            ? "holders only"
            : "holders and matches at one site; "
                + chosen.describe(anchor -> stepOf(unit.anchors().get(anchor)));
    json.writeStartObject();
    json.writeStringField(
        "pattern", codes(Stream.concat(unit.helping().stream(), unit.undoing().stream())));
    json.writeStringField("steps", steps);
    json.writeEndObject();
  }

  private String stepOf(Unit.Anchor anchor) {
    int rows = anchor.places();
    while (plan.program().op(rows) instanceof Op.Keep keep) {
      rows = keep.of();
    }
    return codes(
        plan.program().selectsUnder(List.of(rows)).stream()
            .map(select -> plan.program().leafOf(select).selector()));
  }

  /** Names some selectors by their first few codes. */
  private String codes(Stream<Integer> selectors) {
    List<String> codes =
        Selectors.partsOf(selectors.map(plan.program().selectors()::get).toList()).stream()
            .flatMap(ExplainWriter::textsOf)
            .distinct()
            .sorted()
            .toList();
    return codes.stream().limit(CODES_SHOWN).map(Selectors::quote).collect(joining(", "))
        + (codes.size() > CODES_SHOWN ? " and %d more".formatted(codes.size() - CODES_SHOWN) : "");
  }

  private static Stream<String> textsOf(Selector part) {
    return switch (part) {
      case Selector.Code code -> Stream.of(code.text());
      case Selector.Prefix prefix -> Stream.of(prefix.text() + "*");
      case Selector.Codes codes -> codes.set().stream();
      default -> Stream.empty();
    };
  }
}
