package org.halvern.site.source;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  private final StoredCorrections corrections;
  private final NewestRows.Finder finder;
  private final Map<String, List<Event>> resources;
  private final Map<String, Event> bySentId = new HashMap<>();
  private final Set<String> taken = new HashSet<>();

  /**
   * @param resources the load's events of the resources that may have corrections
   */
  MovedJoints(
      StoredCorrections corrections, NewestRows.Finder finder, Map<String, List<Event>> resources) {
    this.corrections = corrections;
    this.finder = finder;
    this.resources = resources;
  }

  /** The ids that other resources gave the event, as it is sent. */
  static List<String> formerIdsOf(Event sent) {
    return CODES.contains(sent.code()) ? RowIds.inOtherResources(sent.id()) : List.of();
  }

  /**
   * @param isStored whether the site has the event under its present id
   */
  void note(Event sent, boolean isStored) {
    for (String former : formerIdsOf(sent)) {
      List<Event> ofFormer = resources.getOrDefault(RowIds.resourceOf(former), List.of());
      for (StoredIds naming : corrections.ownNamings()) {
        String id = naming.of(former).stored();
        slotOf(sent, id)
            .filter(
                slot ->
                    slot.original() == null
                        || (!isStored && !isOfOneOf(ofFormer, slot.original(), sent)))
            .ifPresent(
                slot -> {
                  bySentId.putIfAbsent(sent.id(), slot.correction());
                  taken.add(slot.correction().id());
                  corrections.noteMet(slot.correction().id());
                });
        corrections.requireNoPartFor(id);
      }
    }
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
            Comparator.comparing(
                    (Slot slot) -> slot.original() == null || !slot.original().saysTheSameAs(sent))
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
