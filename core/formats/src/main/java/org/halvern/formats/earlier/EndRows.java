package org.halvern.formats.earlier;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Entry.Joint;
import org.halvern.formats.dataset.Fact;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.dataset.KnownCorrections;
import org.halvern.formats.source.EarlierReading;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;

/**
 * Tells the sites which events take their end from a corrected row. An earlier release that did not
 * pair that row with its start had no other event in which the end could be corrected.
 */
final class EndRows {
  private EndRows() {}

  static void tellOfCorrected(List<Outcome> ofPatient, KnownCorrections corrections) {
    if (corrections.isEmpty()) {
      return;
    }
    var events = new IdentityHashMap<Fact, List<Event>>();
    ofPatient.forEach(row -> row.entry().facts.forEach(fact -> events.put(fact, row.events())));
    for (Outcome row : ofPatient) {
      for (Event ended : row.events()) {
        endsOf(ended, row.entry())
            .flatMap(end -> events.getOrDefault(end, List.of()).stream())
            .flatMap(
                end ->
                    RowIds.namesIn(end.id()).stream()
                        .filter(corrections::hasName)
                        .map(name -> EarlierReading.ofEnd(end.withId(name), ended)))
            .forEach(row.entry()::addReading);
      }
    }
  }

  private static Stream<Fact> endsOf(Event event, Entry row) {
    Stream<Entry> dating =
        switch (event.code()) {
          case Codes.STAY, Codes.DISCHARGE ->
              row.joints.stream()
                  .filter(joint -> joint.code().equals(Codes.DISCHARGE))
                  .map(Joint::dating);
          case Codes.OBSERVATION_END -> Stream.of(row);
          default -> event.details().end() == null ? Stream.empty() : Stream.of(row);
        };
    return dating
        .flatMap(entry -> entry.facts.stream())
        .map(fact -> fact.endedBy)
        .filter(Objects::nonNull);
  }
}
