package org.halvern.site.source;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.storage.NewestRows.Row;

/**
 * Stops a FHIR load that may give a corrected discharge to another Encounter. That of a joined stay
 * has the id of its first visit, so the correction would stay behind. For one thread at a time.
 */
final class JoinedDischarges {
  private static final int MOST_EVENTS_OF_A_VISIT = 64;

  /** The ids of the corrected discharges of joined stays that now end earlier. */
  private final Set<String> parted = new HashSet<>();

  /** Likewise of visits that join another stay, which are safe if they still give them. */
  private final Set<String> joining = new HashSet<>();

  /**
   * @param stored the rows of the event's resource
   */
  void noteLeftOut(Event event, Event correction, List<Row> stored, BatchComparison batch) {
    if (!event.code().equals(Codes.DISCHARGE)
        || batch.findOwnId(Memos.idOfJoinedVisit(StoredIds.resourceOf(event.id()))).isEmpty()) {
      return;
    }
    Optional<End> before =
        StoredDates.counterpart(Codes.STAY, stored).map(stay -> stay.event().details().end());
    boolean mayBeAnother =
        before.isPresent()
            ? !before.get().isOpen() && event.localDate() < before.get().localDate()
            : StoredCorrections.storedOriginal(batch.finder, correction.id())
                .filter(original -> !original.saysTheSameAs(event))
                .isPresent();
    if (mayBeAnother) {
      parted.add(correction.id());
    }
  }

  /** For a memo that is new, or says something new. */
  void noteMemo(Event memo, String resource, StoredCorrections corrections, BatchComparison batch) {
    if (!corrections.isEmpty() && memo.id().equals(Memos.idOfJoinedVisit(resource))) {
      IntStream.range(0, MOST_EVENTS_OF_A_VISIT)
          .mapToObj(ordinal -> StoredIds.ofResource(resource, ordinal))
          .filter(id -> corrections.find(batch.finder, id).isPresent())
          .flatMap(id -> StoredCorrections.storedOriginal(batch.finder, id).stream())
          .filter(original -> original.code().equals(Original.digestOf(Codes.DISCHARGE)))
          .forEach(original -> joining.add(original.id()));
    }
  }

  void add(JoinedDischarges more) {
    parted.addAll(more.parted);
    joining.addAll(more.joining);
  }

  long heapBytes() {
    return Held.inEntries(parted.size(), joining.size());
  }

  void check(BatchComparison.Shared shared) {
    List<String> ids =
        Stream.concat(
                parted.stream(), joining.stream().filter(id -> !shared.corrections().wasMet(id)))
            .sorted()
            .toList();
    if (!ids.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          ("at site %s, this load joins or parts stays of several visits whose discharge was"
                  + " corrected or retracted by id: %s. Another Encounter may now give that"
                  + " discharge. Give --yes to save it, and then correct those patients' discharges")
              .formatted(shared.request().site(), String.join(", ", ids)));
    }
  }
}
