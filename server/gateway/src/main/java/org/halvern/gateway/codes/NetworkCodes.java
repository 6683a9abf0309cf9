package org.halvern.gateway.codes;

import com.google.common.collect.Maps;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.halvern.formats.vocabulary.VocabularyFile;
import org.halvern.match.plan.Planner;
import org.halvern.model.Snapshot;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.halvern.node.summaries.TotalsReuse;
import org.jspecify.annotations.Nullable;

/** The codes that sites store, summed over the network. Immutable. */
public final class NetworkCodes {
  static final NetworkCodes NONE =
      new NetworkCodes(new CodeTable.Sum(0).table(), Set.of(), Map.of());

  final CodeTable table;

  /** The sites that have codes which are not counted. */
  final Set<String> partialSites;

  private final Map<String, TotalsReuse> summed;

  /** Each counted once at every site that knows them. */
  private final long patients;

  private @Nullable Common common;
  private @Nullable SearchTexts texts;

  private record Common(Threshold threshold, BitSet places) {}

  NetworkCodes(CodeTable table, Set<String> partialSites, Map<String, TotalsReuse> summed) {
    this.table = table;
    this.partialSites = partialSites;
    this.summed = summed;
    patients = summed.values().stream().mapToLong(each -> each.listed().patientCount()).sum();
  }

  /** The sites of a snapshot whose codes these say nothing of, or too little to go by. */
  Set<String> lacking(Snapshot snapshot) {
    return Maps.filterEntries(
            snapshot.sites(),
            site -> {
              TotalsReuse known = summed.get(site.getKey());
              return site.getValue().patientCount() > 0
                  && (known == null || known.isFarBehind(site.getValue()));
            })
        .keySet();
  }

  /** The places of the common codes, not to be changed. The threshold changes only at a rebuild. */
  synchronized BitSet common(Threshold threshold) {
    if (common == null || !common.threshold.equals(threshold)) {
      var places = new BitSet();
      for (int place = 0; place < table.codes.size(); place++) {
        // Not by the sum, which at 12 sites may be one patient.
        if (table.usage(place).mostPatientsAtOneSite() >= threshold.of(table.codes.get(place))) {
          places.set(place);
        }
      }
      common = new Common(threshold, places);
    }
    return common.places;
  }

  synchronized SearchTexts textsIn(@Nullable VocabularyFile vocabulary) {
    if (texts == null || !Objects.equals(texts.vocabulary, vocabulary)) {
      texts = new SearchTexts(table, vocabulary);
    }
    return texts;
  }

  /**
   * For planning: how many of the selector's events a site has of one of its patients, on average.
   */
  public double eventsPerPatient(Selector selector) {
    if (patients == 0) {
      return Planner.guessEventsPerPatient(selector);
    }
    return switch (selector) {
      case Selector.Filtered filtered -> eventsPerPatient(filtered.of()) / 2;
      // A code may have come since the totals, so none counts as absent.
      default -> (1.0 + table.events.guess(selector)) / patients;
    };
  }
}
