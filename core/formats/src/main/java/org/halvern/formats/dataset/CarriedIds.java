package org.halvern.formats.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.SupersededNotice;
import org.halvern.model.Event;

/**
 * Lets corrections follow one patient's events where a load changes an id, but not the row: a stay
 * has gained a visit, a death has no date, or a provider has another specialty. An event is the
 * same as before if it has the same code, and the same row dates it.
 */
final class CarriedIds {
  /** The table of the rows that keep them. No format has one of that name. */
  static final String TABLE = "carried ids";

  /**
   * @param row the place of the dating row among the kept ones
   */
  private record Dated(int row, String code) {}

  /** By an event's own id, that followed by its corrected former ones. */
  private final Map<String, String> ids = new TreeMap<>();

  /** Takes them out of the rows. */
  CarriedIds(List<KeptRow> rows) {
    for (KeptRow row : rows) {
      if (row.table().equals(TABLE)) {
        add(new String(row.body(), UTF_8));
      }
    }
    rows.removeIf(row -> row.table().equals(TABLE));
  }

  /**
   * @param keptPlace gives the place that a row had before, or -1
   */
  void carry(
      List<Outcome> before,
      List<Outcome> after,
      IntUnaryOperator keptPlace,
      KnownCorrections corrections) {
    if (ids.isEmpty() && corrections.isEmpty() && keepsEveryId(before, after)) {
      return;
    }
    ListMultimap<Dated, Event> earlier = ArrayListMultimap.create();
    Set<String> standing = new HashSet<>();
    forEachEvent(addedTo(before), (row, event) -> earlier.put(new Dated(row, event.code()), event));
    forEachEvent(after, (_, event) -> standing.addAll(RowIds.namesIn(event.id())));
    forEachEvent(
        after,
        (row, event) -> {
          String own = RowIds.own(event.id());
          carryToNewCode(event, keptPlace.applyAsInt(row), earlier, corrections);
          for (Event old : earlier.get(new Dated(keptPlace.applyAsInt(row), event.code()))) {
            if (old.id().equals(event.id())) {
              continue;
            }
            for (String name : RowIds.namesIn(old.id())) {
              if (!name.equals(own) && corrections.hasName(name)) {
                add(RowIds.withPrevious(own, name));
              }
            }
            // A correction that is made later, from an older export, would miss the event.
            if (!corrections.hasName(RowIds.own(old.id())) && standing.add(RowIds.own(old.id()))) {
              after.get(row).entry().superseded.add(SupersededNotice.of(old));
            }
          }
        });
  }

  /** A further code for a row that was corrected under all its codes is no new happening. */
  private void carryToNewCode(
      Event event, int row, ListMultimap<Dated, Event> earlier, KnownCorrections corrections) {
    if (corrections.isEmpty() || earlier.containsKey(new Dated(row, event.code()))) {
      return;
    }
    List<List<String>> corrected =
        event.details().rowCodes().stream()
            .flatMap(code -> earlier.get(new Dated(row, code)).stream())
            .filter(old -> Original.isOtherCodeFor(event, old))
            .map(old -> RowIds.namesIn(old.id()).stream().filter(corrections::hasName).toList())
            .toList();
    if (corrected.stream().noneMatch(List::isEmpty)) {
      corrected.stream()
          .flatMap(List::stream)
          .forEach(name -> add(RowIds.withPrevious(RowIds.own(event.id()), name)));
    }
  }

  List<Outcome> addedTo(List<Outcome> outcomes) {
    return ids.isEmpty()
        ? outcomes
        : outcomes.stream().map(row -> row.withIds(this::withFormerIds)).toList();
  }

  /** Those of events that are gone stay, since such an event may come back. */
  List<KeptRow> rows() {
    return ids.values().stream()
        .map(id -> new KeptRow(TABLE, "", List.of(), id.getBytes(UTF_8)))
        .toList();
  }

  private static boolean keepsEveryId(List<Outcome> before, List<Outcome> after) {
    Set<String> kept = new HashSet<>();
    after.forEach(row -> row.events().forEach(event -> kept.add(event.id())));
    return before.stream()
        .flatMap(row -> row.events().stream())
        .allMatch(event -> kept.contains(event.id()));
  }

  private String withFormerIds(String id) {
    String known = ids.get(RowIds.own(id));
    // The corrected ones come first, since not all may fit.
    return known == null ? id : RowIds.withPrevious(known, id);
  }

  private void add(String id) {
    ids.merge(RowIds.own(id), id, RowIds::withPrevious);
  }

  private static void forEachEvent(List<Outcome> outcomes, BiConsumer<Integer, Event> action) {
    var places = new IdentityHashMap<Entry, Integer>();
    outcomes.forEach(row -> places.put(row.entry(), places.size()));
    for (Outcome row : outcomes) {
      for (Event event : row.events()) {
        Entry dating =
            row.entry().joints.stream()
                .filter(joint -> joint.code().equals(event.code()))
                .map(Entry.Joint::dating)
                .findFirst()
                .orElse(row.entry());
        action.accept(requireNonNull(places.get(dating)), event);
      }
    }
  }
}
