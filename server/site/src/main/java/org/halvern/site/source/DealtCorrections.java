package org.halvern.site.source;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Original;
import org.halvern.model.Event;
import org.halvern.site.state.RowFields;
import org.halvern.storage.NewestRows;

/**
 * Stops a dealt load if its source has any correction. A site sees only its own share, so it cannot
 * tell whether another is dealt a corrected row's new form, or a stay that joins a corrected one.
 *
 * @param lacking the ids of the corrections whose rows the load should have had, and has not
 * @param seen by their ids, the corrected events of FHIR resources as the load has them
 */
record DealtCorrections(
    LoadRequest request,
    StoredCorrections corrections,
    Set<String> lacking,
    Map<String, Event> seen) {

  /** What {@code --yes} does with a correction. The worst comes first. */
  private enum Fate {
    GIVEN_UP(
        "given up, since its row has changed or left. It stays beside any new form of that row"),
    UNCHECKED("given up, since its row has changed. It applies to the changed row, unchecked"),
    KEPT("kept, since its row is unchanged");

    private final String words;

    Fate(String words) {
      this.words = words;
    }
  }

  private record Line(Fate fate, String name) {}

  void stopIfAny(NewestRows stored) {
    if (!request.isDealt() || corrections.isEmpty()) {
      return;
    }
    List<Line> lines = new ArrayList<>();
    Supplier<Set<String>> stillKnown = Suppliers.memoize(() -> digestsOfPatients(stored));
    try (NewestRows.Finder finder = stored.new Finder()) {
      stored.scanCorrections(
          StoredCorrections.OF_DATA_SETS,
          row -> lineOf(row.event(), finder, stillKnown).ifPresent(lines::add),
          _ -> {});
    }
    if (!lines.isEmpty()) {
      String orOfAnother =
          request.mayReloadUnloaded()
                  && !request.lineage().abandoned().allMatch(request.name()::equals)
              ? ", or of an unloaded one whose rows this load may bring back under a new name"
              : "";
      request.stop(
          ("site %s has corrections of this source%s, and a dealt load cannot follow a corrected row"
                  + " from one site to another. Give --yes to go on as listed here. Then export the"
                  + " sites, and make anew each correction that was given up:%s")
              .formatted(request.site(), orOfAnother, listed(lines)));
    }
  }

  /** Only of those whose rows were corrected to a patient who is erased, which are few. */
  private Set<String> digestsOfPatients(NewestRows stored) {
    Set<String> wanted = new HashSet<>();
    try (NewestRows.Finder finder = stored.new Finder()) {
      stored.scanCorrections(
          StoredCorrections.OF_DATA_SETS,
          row ->
              Optional.of(row.event())
                  .filter(Event::isErased)
                  .flatMap(erased -> corrections.lastOriginal(finder, erased.id()))
                  .ifPresent(original -> wanted.add(original.patient())),
          _ -> {});
    }
    Set<String> known = new HashSet<>();
    stored.forEachPatientName(
        name -> {
          String digest = Original.digestOf(name);
          if (wanted.contains(digest) && !request.withdrawals().erases(name)) {
            known.add(digest);
          }
        });
    return known;
  }

  private Optional<Line> lineOf(
      Event correction, NewestRows.Finder finder, Supplier<Set<String>> stillKnown) {
    String id = correction.id();
    Optional<Original> original = corrections.lastOriginal(finder, id);
    // An erased patient's own row cannot come back, but one that was taken from another can.
    boolean isGoneForGood =
        correction.isErased()
            && original.filter(row -> stillKnown.get().contains(row.patient())).isEmpty();
    if (isGoneForGood || !(corrections.wasMet(id) || mayBeOfSource(original))) {
      return Optional.empty();
    }
    String name =
        "%s at site %s, %s".formatted(id, request.site(), CorrectionsWithoutRows.actOf(correction));
    return Optional.of(new Line(fateOf(id, original), name));
  }

  /** Neither an early release nor an expired unload has kept whose row a correction was. */
  private boolean mayBeOfSource(Optional<Original> original) {
    return original
        .map(
            row -> request.isOwn(row) || (request.mayReloadUnloaded() && !request.holdsRowsOf(row)))
        .orElse(
            request.mayReloadUnloaded()
                || request.mayRefreshOlderRelease()
                || request.replacesLegacy());
  }

  private Fate fateOf(String id, Optional<Original> original) {
    if (corrections.wasMet(id)) {
      return original.filter(this::hasChangedInPlace).isPresent() ? Fate.UNCHECKED : Fate.KEPT;
    }
    boolean isOutOfReach =
        !lacking.contains(id)
            && request.holdsRows()
            && !original.map(Original::hasLeft).orElse(true);
    return isOutOfReach ? Fate.KEPT : Fate.GIVEN_UP;
  }

  /** Only a FHIR event keeps its id when it changes. */
  private boolean hasChangedInPlace(Original row) {
    Event now = seen.get(row.id());
    return request.order().kind() == LoadOrder.Kind.RESOURCES
        && (now == null
            || !row.isOf(now.patient())
            || !(row.fields().isEmpty()
                ? row.saysTheSameAs(now)
                : row.fields().equals(new RowFields(now).stored())));
  }

  private static String listed(List<Line> lines) {
    return lines.stream()
        .sorted(Comparator.comparing(Line::fate).thenComparing(Line::name))
        .map(line -> System.lineSeparator() + "  " + line.name + ": " + line.fate.words)
        .collect(Collectors.joining());
  }
}
