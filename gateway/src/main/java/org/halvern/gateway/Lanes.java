package org.halvern.gateway;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import org.halvern.gateway.admission.Admission;
import org.halvern.gateway.admission.MemoryBudget;
import org.halvern.language.ParsedQuery;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/**
 * Sorts queries into the light and the heavy lane by their text. A heavy one that slips through
 * still sinks in every scheduler as it uses the cores.
 */
final class Lanes {
  private static final int HEAVY_CODES = 300;
  private static final int HEAVY_STEPS = 10;

  private final Admission light;
  private final Admission heavy;

  Lanes(GatewaySettings settings, MemoryBudget memory, MeterRegistry metrics) {
    light = lane("light", settings.lightPlaces(), settings.queueLength(), memory, metrics);
    heavy = lane("heavy", settings.heavyPlaces(), settings.queueLength(), memory, metrics);
  }

  Admission light() {
    return light;
  }

  Admission of(ParsedQuery query) {
    boolean looksHeavy =
        query.writtenCodes().size() >= HEAVY_CODES
            || Selectors.of(query.query().cohort()).size() > HEAVY_STEPS
            || query.writtenCodes().values().stream()
                .flatMap(List::stream)
                .anyMatch(Lanes::isWholeCodeSystem);
    return looksHeavy ? heavy : light;
  }

  private static boolean isWholeCodeSystem(Selector.Named code) {
    String text = code.text();
    return code instanceof Selector.Prefix && (text.endsWith(":") || !text.contains(":"));
  }

  private static Admission lane(
      String kind, int places, int queueLength, MemoryBudget memory, MeterRegistry metrics) {
    Admission lane = new Admission(kind, places, queueLength, memory);
    Tags tags = Tags.of("lane", kind);
    metrics.gauge("halvern.gateway.queries.running", tags, lane, Admission::running);
    metrics.gauge("halvern.gateway.queries.waiting", tags, lane, Admission::waiting);
    return lane;
  }
}
