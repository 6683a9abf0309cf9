package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.StoredIds.Ids;
import org.halvern.formats.source.SupersededId;
import org.halvern.formats.source.UnloadedId;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows.Row;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored rows of FHIR resources, and gives a load's events their ids. An importer numbers
 * a resource's events by their places, which shift as it changes. A stored id stays with its
 * happening, since a correction may be made from any earlier export. For one thread.
 */
final class StoredResources {
  /** Ids have a limit, so a place that has had over 200 happenings uses its last ones again. */
  private static final int LONG_ID_CHARS = 220;

  /**
   * An id that a resource has used.
   *
   * @param code the digest of its event's, or empty if no event can have it again
   * @param row null once that has gone
   * @param unloaded the forms that it had before an unload, if it has left no other trace
   */
  private record Used(String id, String code, @Nullable Row row, List<Event> unloaded) {}

  private final BatchComparison.Shared shared;
  private final LoadRequest request;
  private final BatchComparison batch;
  private String lastResource = "";
  private List<Used> lastUsed = List.of();

  StoredResources(BatchComparison.Shared shared, BatchComparison batch) {
    this.shared = shared;
    this.request = shared.request();
    this.batch = batch;
  }

  /** The source's own rows of a resource. */
  List<Row> rowsOf(String resource) {
    return usedBy(resource).stream()
        .flatMap(used -> Optional.ofNullable(used.row).stream())
        .filter(batch::isOwn)
        .toList();
  }

  /** Whether a resource has or had an event that nobody has retracted. */
  boolean hadUnretracted(String resource) {
    return usedBy(resource).stream()
        .anyMatch(
            used ->
                used.row == null
                    ? !used.code.equals(SupersededId.NO_CODE)
                    : !used.row.event().deleted());
  }

  /** The uncorrected events that a resource has in any source, or had until an unload. */
  List<Event> lastEventsOf(String resource) {
    List<Event> events = new ArrayList<>();
    for (int ordinal = 0; lastRow(StoredIds.ofResource(resource, ordinal)).isPresent(); ordinal++) {
      Stream.iterate(StoredIds.ofResource(resource, ordinal), id -> id + StoredIds.DISPLACED)
          .map(this::lastRow)
          .takeWhile(Optional::isPresent)
          .flatMap(Optional::stream)
          .filter(Original::isDue)
          .forEach(events::add);
    }
    return events;
  }

  /** That of the id, or else its trace. */
  private Optional<Event> lastRow(String id) {
    String trace = SupersededId.rowIdOf(id);
    return batch
        .finder
        .find(id)
        .or(() -> batch.finder.find(trace))
        .or(() -> shared.unloaded().find(batch.finder, id))
        .or(() -> shared.unloaded().find(batch.finder, trace))
        .map(Row::event);
  }

  /**
   * Empty if the event has changed, or is a further one of its code. Which it is shows only once
   * all unchanged events have claimed their rows.
   */
  Optional<Ids> placeIfSure(Event sent, Ids ids) {
    if (batch.findOwnId(ids.stored()).filter(row -> claimUnchanged(row, sent)).isPresent()) {
      return Optional.of(ids);
    }
    List<Used> namesakes = namesakesOf(sent, ids);
    for (Used used : namesakes) {
      if (used.row == null ? returnsUnchanged(used, sent, ids) : claimUnchanged(used.row, sent)) {
        return Optional.of(ids.storedAs(used.id));
      }
    }
    for (Used used : usedBy(ids.resource())) {
      if (used.row != null && claimCopy(used.row, sent)) {
        return Optional.of(ids.storedAs(used.id));
      }
    }
    if (namesakes.isEmpty()) {
      return Optional.of(placeAnew(ids));
    }
    shared.changed().note(ids.resource(), sent);
    return Optional.empty();
  }

  /**
   * For an event that was not {@link #placeIfSure sure}. It keeps an id only if it can be no other
   * row, and that row no other event.
   */
  Ids placeChanged(Event sent, Ids ids) {
    List<Used> namesakes = namesakesOf(sent, ids);
    List<Used> free =
        namesakes.stream()
            .filter(
                used ->
                    used.row == null
                        ? isInPlace(used, ids) && namesakes.size() == 1
                        : !shared.claimed().contains(used.row))
            .toList();
    if (free.size() == 1 && !shared.changed().hasSeveral(ids.resource(), sent)) {
      Used used = free.getFirst();
      if (used.row == null || shared.claimed().add(used.row)) {
        return ids.storedAs(used.id);
      }
    }
    return placeAnew(ids);
  }

  private static boolean isInPlace(Used used, Ids ids) {
    return StoredIds.ordinalOf(used.id) == StoredIds.ordinalOf(ids.stored());
  }

  private static boolean returnsUnchanged(Used used, Event sent, Ids ids) {
    return isInPlace(used, ids) && used.unloaded.stream().anyMatch(old -> isUnchanged(old, sent));
  }

  private static boolean isUnchanged(Event stored, Event sent) {
    return stored.code().equals(sent.code())
        && stored.time() == sent.time()
        && Double.compare(stored.value(), sent.value()) == 0;
  }

  /** An id that no event has had. Only the event in that place can be given it. */
  Ids placeAnew(Ids ids) {
    traceUnloaded(ids.resource());
    String id = ids.stored();
    while (isTaken(id, ids.resource())) {
      id += StoredIds.DISPLACED;
    }
    return ids.storedAs(id);
  }

  /** Whether its resource has no stored event with its code, and has lost none. */
  boolean isOfNewCode(Event sent, Ids ids) {
    return namesakesOf(sent, ids).isEmpty();
  }

  private boolean isTaken(String id, String resource) {
    return shared.corrections().find(batch.finder, id).isPresent()
        || usedBy(resource).stream().anyMatch(used -> used.id.equals(id) && !isFree(used));
  }

  private boolean isFree(Used used) {
    return used.row == null
        ? used.id.length() > LONG_ID_CHARS
        : batch.isOwn(used.row) && used.row.event().deleted();
  }

  private boolean claimUnchanged(Row row, Event sent) {
    return request.owns(row.event()) && isUnchanged(row.event(), sent) && shared.claimed().add(row);
  }

  /** A file of an export has brought the event first, so the load becomes its second holder. */
  private boolean claimCopy(Row row, Event sent) {
    Event copy = row.event();
    return !batch.isOwn(row)
        && Original.isDue(copy)
        && batch.asStored(sent, copy.id()).sameContent(copy)
        && shared.claimed().add(row);
  }

  private List<Used> namesakesOf(Event sent, Ids ids) {
    return usedBy(ids.resource()).stream()
        .filter(used -> Original.hadCode(sent, used.code))
        .toList();
  }

  /** They are found by counting up. */
  private List<Used> usedBy(String resource) {
    if (!resource.equals(lastResource)) {
      lastResource = resource;
      lastUsed = new ArrayList<>();
      int ordinal = 0;
      while (!shared.isFresh() && (addUsedAt(resource, ordinal) || isGap(resource, ordinal))) {
        ordinal++;
      }
    }
    return lastUsed;
  }

  /** Returns whether the site has anything in that place. */
  private boolean addUsedAt(String resource, int ordinal) {
    boolean isUsed = false;
    for (String id = StoredIds.ofResource(resource, ordinal); ; id += StoredIds.DISPLACED) {
      Optional<Used> used = find(id);
      if (used.isEmpty()
          && !(shared.mayHaveGaps()
              && (find(id + StoredIds.DISPLACED).isPresent()
                  || batch.findOwnId(Original.rowIdOf(id)).isPresent()))) {
        return isUsed;
      }
      used.ifPresent(lastUsed::add);
      isUsed = true;
    }
  }

  private Optional<Used> find(String id) {
    return batch
        .findOwnId(id)
        .map(
            row ->
                new Used(
                    id,
                    batch.isOwn(row) && !row.event().deleted() ? Original.codeOf(row.event()) : "",
                    row,
                    List.of()))
        .or(() -> batch.findOwnId(SupersededId.rowIdOf(id)).map(trace -> traced(id, trace)))
        .or(() -> findUnloaded(id))
        .or(() -> findErased(id));
  }

  private Optional<Used> findErased(String id) {
    return request.source().getEmptiedAt() == 0
        ? Optional.empty()
        : batch.findOwnId(UnloadedId.rowIdOf(id)).map(trace -> traced(id, trace));
  }

  private static Used traced(String id, Row trace) {
    return new Used(id, SupersededId.codeIn(trace.event()), null, List.of());
  }

  /** An unloaded source's rows stay until their snapshots have expired. */
  private Optional<Used> findUnloaded(String id) {
    List<Event> forms =
        request.source().getEmptiedAt() == 0 ? List.of() : batch.finder.findFirstRevisions(id);
    List<String> codes = forms.stream().map(Original::codeOf).distinct().toList();
    return forms.isEmpty()
        ? shared
            .unloaded()
            .find(batch.finder, SupersededId.rowIdOf(id))
            .map(trace -> traced(id, trace))
        : Optional.of(
            new Used(id, codes.size() == 1 ? codes.getFirst() : SupersededId.NO_CODE, null, forms));
  }

  /** The resource has changed since its unload, so some of its ids may not come back. */
  private void traceUnloaded(String resource) {
    for (Used used : usedBy(resource)) {
      if (!used.unloaded.isEmpty()) {
        batch.findings.unloadedIds.put(used.id, used.code);
      }
    }
  }

  /** A correction that release 0.2 stored leaves no trace when it is unloaded. */
  private boolean isGap(String resource, int ordinal) {
    return shared.mayHaveGaps() && find(StoredIds.ofResource(resource, ordinal + 1)).isPresent();
  }
}
