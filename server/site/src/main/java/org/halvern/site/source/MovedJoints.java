package org.halvern.site.source;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.site.source.CorrectedResource.Slot;
import org.halvern.storage.NewestRows;

/**
 * Finds the corrections of admissions, discharges and transfers that another Encounter gave before
 * stays were joined or parted. The former id names that Encounter, but the event's place in it may
 * have changed, and the Encounter may since have given another event in that place.
 */
final class MovedJoints {
  private static final Set<String> CODES =
      Set.of(Codes.ADMISSION, Codes.DISCHARGE, Codes.ICU_TRANSFER);

  private final LoadRequest request;
  private final StoredCorrections corrections;
  private final NewestRows.Finder finder;
  private final Map<String, List<Event>> resources;
  private final Function<String, List<NewestRows.Row>> storedRows;
  private final Map<String, Event> bySentId = new HashMap<>();
  private final Set<String> taken = new HashSet<>();

  /**
   * @param resources the load's events of the resources that may have corrections
   * @param storedRows gives those of the resource that an importer's id is in
   */
  MovedJoints(
      LoadRequest request,
      StoredCorrections corrections,
      NewestRows.Finder finder,
      Map<String, List<Event>> resources,
      Function<String, List<NewestRows.Row>> storedRows) {
    this.request = request;
    this.storedRows = storedRows;
    this.corrections = corrections;
    this.finder = finder;
    this.resources = resources;
  }

  /** The ids that other resources gave the event, as it is sent. */
  static List<String> formerIdsOf(Event sent) {
    return CODES.contains(sent.code()) ? RowIds.inOtherResources(sent.id()) : List.of();
  }

  void note(Event sent) {
    List<Event> stored = storedWithCodeOf(sent, sent.id());
    Optional<Slot> own = correctedDischargeOf(sent);
    boolean isHeld =
        own.isPresent()
            || stored.stream()
                .anyMatch(
                    row ->
                        !row.code().equals(Codes.ICU_TRANSFER)
                            || row.localDate() == sent.localDate());
    // An earlier stay that takes in a later one gives that one's discharge in place of its own.
    boolean mayBeJoined =
        isHeld
            && sent.code().equals(Codes.DISCHARGE)
            && stored.stream().noneMatch(row -> row.time() == sent.time())
            && own.filter(slot -> saysTheSame(slot, sent)).isEmpty();
    for (String former : formerIdsOf(sent)) {
      List<Event> ofFormer = resources.getOrDefault(RowIds.resourceOf(former), List.of());
      for (StoredIds naming : corrections.ownNamings()) {
        String id = naming.of(former).stored();
        for (Slot slot : slotOf(sent, id).stream().toList()) {
          Original row = slot.original();
          if (row == null || (!isHeld && !isOfOneOf(ofFormer, row, sent))) {
            take(sent, slot);
          } else if (mayBeJoined
              && !row.hasLeft()
              && !slot.correction().isErased()
              && ofFormer.stream().noneMatch(event -> event.code().equals(sent.code()))) {
            if (own.isEmpty() && row.saysTheSameAs(sent)) {
              take(sent, slot);
            } else {
              JoinedStays.stop(request, slot.correction());
            }
          }
        }
        corrections.requireNoPartFor(id);
      }
      if (mayBeJoined
          && storedWithCodeOf(sent, former).stream().anyMatch(row -> row.time() == sent.time())) {
        own.ifPresent(slot -> JoinedStays.stop(request, slot.correction()));
      }
    }
  }

  private void take(Event sent, Slot slot) {
    bySentId.putIfAbsent(sent.id(), slot.correction());
    taken.add(slot.correction().id());
    corrections.noteMet(slot.correction().id());
  }

  /** The correction of a discharge that the event's present Encounter gave. */
  private Optional<Slot> correctedDischargeOf(Event sent) {
    return corrections.ownNamings().stream()
        .filter(_ -> sent.code().equals(Codes.DISCHARGE))
        .flatMap(naming -> slotOf(sent, naming.of(sent.id()).stored()).stream())
        .filter(slot -> slot.original() != null && !slot.correction().isErased())
        .findFirst();
  }

  private List<Event> storedWithCodeOf(Event sent, String idInResource) {
    return storedRows.apply(idInResource).stream()
        .map(NewestRows.Row::event)
        .filter(row -> row.code().equals(sent.code()))
        .toList();
  }

  private static boolean saysTheSame(Slot slot, Event sent) {
    return slot.original() != null && slot.original().saysTheSameAs(sent);
  }

  /** A visit has one admission and one discharge, and any number of transfers. */
  private Optional<Slot> slotOf(Event sent, String formerId) {
    int ordinal = StoredIds.ordinalOf(formerId);
    return CorrectedResource.slotsOf(StoredIds.resourceOf(formerId), ordinal, corrections, finder)
        .stream()
        .filter(
            slot -> {
              Original row = slot.original();
              return row == null
                  ? slot.correction().id().equals(formerId)
                  : row.code().equals(Original.codeOf(sent))
                      && (!sent.code().equals(Codes.ICU_TRANSFER)
                          || slot.ordinal() == ordinal
                          || row.saysTheSameAs(sent));
            })
        .min(
            Comparator.comparing((Slot slot) -> !saysTheSame(slot, sent))
                .thenComparingInt(slot -> Math.abs(slot.ordinal() - ordinal)));
  }

  private static boolean isOfOneOf(List<Event> others, Original row, Event sent) {
    return !row.saysTheSameAs(sent) && others.stream().anyMatch(row::saysTheSameAs);
  }

  Optional<Event> correctionOf(Event sent) {
    return Optional.ofNullable(bySentId.get(sent.id()));
  }

  /** The ids of the corrections that have left their resources. */
  Set<String> taken() {
    return taken;
  }
}
