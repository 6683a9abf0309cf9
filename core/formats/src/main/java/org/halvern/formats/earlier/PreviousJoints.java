package org.halvern.formats.earlier;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Entry.Joint;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.dataset.KnownCorrections;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;

/**
 * The events that release 0.2 gave for several rows of one patient, such as a stay. Once a row is
 * read otherwise, another of them may give that event.
 */
final class PreviousJoints {
  private record Key(String code, Entry row) {}

  private record Given(Event event, Entry by, Entry dating) {}

  private final KnownCorrections corrections;

  /** By each row that they stood for, as that release read it. */
  private final Map<Key, Given> given = new HashMap<>();

  PreviousJoints(KnownCorrections corrections) {
    this.corrections = corrections;
  }

  void add(Outcome previous) {
    for (Event event : previous.events()) {
      if (!previous.entry().joints.isEmpty() && wasLeftOut(event)) {
        continue;
      }
      jointsOf(previous.entry(), event)
          .forEach(
              joint -> {
                var one = new Given(event, previous.entry(), joint.dating());
                joint.rows().forEach(row -> given.put(new Key(event.code(), row), one));
              });
    }
  }

  /**
   * What other rows gave in this event's place. Where stays have joined or parted, that is the one
   * which the same row dated.
   *
   * @param wasGiven whether its own row gave an event with that code too
   */
  List<Event> givenByOthers(Entry row, Event event, boolean wasGiven) {
    return jointsOf(row, event)
        .flatMap(joint -> counterparts(joint, wasGiven))
        .filter(old -> !old.by.equals(row.previous))
        .map(Given::event)
        .toList();
  }

  private Stream<Given> counterparts(Joint joint, boolean wasGiven) {
    List<Given> shared =
        joint.rows().stream()
            .map(row -> given.get(new Key(joint.code(), Objects.requireNonNull(row.previous))))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    List<Given> alike =
        shared.stream().filter(old -> old.dating.equals(joint.dating().previous)).toList();
    if (!alike.isEmpty() || wasGiven) {
      return alike.stream();
    }
    // The second part of a stay lies within the old span, but starts at a time of its own.
    return shared.stream()
        .filter(
            old ->
                joint.code().equals(Codes.STAY)
                    || joint.rows().stream().anyMatch(row -> old.dating.equals(row.previous)));
  }

  /** For a correction under release 0.1, so that nobody could correct it again. */
  private boolean wasLeftOut(Event event) {
    return RowIds.ofFirstRelease(event.id()).stream().anyMatch(corrections::hasFormer);
  }

  private static Stream<Joint> jointsOf(Entry row, Event event) {
    return row.joints.stream().filter(joint -> joint.code().equals(event.code()));
  }
}
