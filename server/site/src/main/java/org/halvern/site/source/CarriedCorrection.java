package org.halvern.site.source;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.EventFields;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.earlier.MisreadDates;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Original;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.site.state.RowField;
import org.halvern.site.state.RowFields;
import org.halvern.site.state.RowFields.Field;
import org.halvern.storage.NewestRows;

/**
 * A live correction whose row the load has. The fields that it changed outrank the source for good.
 * All others follow the source, so that a corrected stay still ends.
 *
 * @param leftOut the events that the load has left out for it
 */
record CarriedCorrection(
    LoadRequest request,
    StoredCorrections corrections,
    Event correction,
    Original original,
    List<Event> leftOut) {

  /** Stands for the digest of a field that both have changed, so that it never looks untouched. */
  private static final String CONTESTED = "-";

  /** Whether to {@link #follow} this event of a table's row would change nothing. */
  static boolean isAsItWas(Event correction, Original original, Event today) {
    return today.id().equals(correction.id())
        && original.mark().isEmpty()
        && Original.hadCode(today, original.code())
        && original.fields().equals(new RowFields(today).stored())
        && flawOf(correction).isEmpty()
        && DerivedTags.withoutStaleZero(today, correction).equals(correction);
  }

  /**
   * @param add is given a correction for each code that the row has gained
   */
  void follow(NewestRows.Finder finder, Consumer<Event> add) {
    Event today =
        leftOut.stream()
            .filter(event -> Original.hadCode(event, original.code()))
            .findFirst()
            .orElse(leftOut.getFirst());
    RowFields before =
        original.fields().isEmpty()
            ? recallFields(today, finder)
            : new RowFields(original.fields());
    Event unchanged = corrections.asRevised(correction);
    Event both = unchanged;
    var after = new RowFields(before.stored());
    for (Field field : RowFields.in(correction, today)) {
      // The tag of how the row writes its code says nothing of a code that was corrected.
      if (before.get(field).equals(field.digestOf(today))
          || (RowFields.isWrittenCode(field) && isCorrected(RowField.CODE, before))) {
        continue;
      }
      if (isCorrected(field, before)) {
        after.put(field, CONTESTED);
      } else if (partsValueFromUnit(field, before, today)) {
        stop("of its value and unit, its row has changed the one that was not corrected");
        after.put(field, CONTESTED);
      } else if (field == RowField.VISIT && namesVisitOfAnother(today, unchanged.patient())) {
        stop("its row now names another patient's visit");
        after.put(field, CONTESTED);
      } else {
        both = field.copy(today, both);
        after.put(field, field.digestOf(today));
      }
    }
    Optional<String> flaw = flawOf(both);
    if (flaw.isPresent()) {
      stop("its row has changed so that it would " + flaw.get());
      corrections.note(original.withFields(new RowFields(today).stored()));
      return;
    }
    boolean isRecoded = !RowField.CODE.digestOf(both).equals(RowField.CODE.digestOf(unchanged));
    corrections.note((isRecoded ? original.codedAs(today) : original).withFields(after.stored()));
    Event revised = DerivedTags.withoutStaleZero(today, both);
    if (!revised.equals(unchanged)) {
      corrections.requireNoPartFor(correction.id());
      corrections.revise(correction, _ -> revised);
    }
    for (Event further : isRecoded ? leftOut : List.<Event>of()) {
      if (!further.code().equals(today.code()) && Original.isOtherCodeFor(further, today)) {
        add.accept(asCorrectionOf(further, RowField.CODE.copy(further, revised)));
        after.put(RowField.CODE, RowField.CODE.digestOf(further));
        corrections.note(Original.of(further.id(), further).withFields(after.stored()));
      }
    }
  }

  private boolean isCorrected(Field field, RowFields before) {
    return !before.get(field).equals(field.digestOf(correction));
  }

  /** Under the corrected patient, the same key may be that of another visit. */
  private static boolean namesVisitOfAnother(Event row, String patient) {
    return !row.details().visit().isEmpty() && !row.patient().equals(patient);
  }

  /** One side's number may not be in the other side's unit. */
  private boolean partsValueFromUnit(Field changed, RowFields before, Event today) {
    Field other = changed == RowField.UNIT ? RowField.RESULT : RowField.UNIT;
    return (changed == RowField.RESULT
            || (changed == RowField.UNIT && !correction.unit().isEmpty()))
        && isCorrected(other, before)
        && !other.digestOf(correction).equals(other.digestOf(today));
  }

  private static Optional<String> flawOf(Event event) {
    End end = event.details().end();
    if (end != null && end.time() < event.time()) {
      return Optional.of("end before it starts");
    }
    return Optional.of("have too many tags")
        .filter(_ -> event.details().tags().size() > EventFields.MAX_TAGS);
  }

  /** Releases before 0.5 kept no fields, and the corrected row stays only until a compaction. */
  private RowFields recallFields(Event today, NewestRows.Finder finder) {
    var fields = new RowFields(today);
    if (request.replacesEarlierRelease() || request.replacesLegacy()) {
      // EarlierCorrections carries these over.
      return fields;
    }
    List<Event> forms =
        finder.findFirstRevisions(correction.id()).stream()
            .filter(original::saysTheSameAs)
            .toList();
    if (forms.isEmpty() && isOpen(correction) && today.details().end() != null && !isOpen(today)) {
      stop("is still open, though its row has ended");
    } else if (forms.isEmpty() && mayNameItsWard(today)) {
      stop(
          "has another visit_key than its resource now gives, which is " + today.details().visit());
    } else if (forms.isEmpty()
        && mayBeReadAnew(today)
        && MisreadDates.mayBeKeptIn(correction, today, original)) {
      stop(MisreadDates.DOUBT);
    }
    RowFields.in(correction, today)
        .forEach(field -> fields.put(field, recall(field, forms, today)));
    return fields;
  }

  /** A table's row that keeps its id says what it did. */
  private boolean mayBeReadAnew(Event today) {
    return request.order().kind() == LoadOrder.Kind.RESOURCES
        || !today.id().equals(correction.id());
  }

  /** Release 0.4 took each of a stay's wards for a visit. */
  private boolean mayNameItsWard(Event today) {
    return request.order().kind() == LoadOrder.Kind.RESOURCES
        && request.holdsRows()
        && correction.patient().equals(today.patient())
        && !correction.details().visit().isEmpty()
        && !today.details().visit().isEmpty()
        && !RowField.VISIT.digestOf(correction).equals(RowField.VISIT.digestOf(today));
  }

  /** Where the row's forms differ, the correction may have restored an earlier one. */
  private static String recall(Field field, List<Event> forms, Event today) {
    List<String> digests =
        forms.stream()
            .filter(form -> form.code().equals(today.code()))
            .map(field::digestOf)
            .distinct()
            .toList();
    return digests.size() == 1 ? digests.getFirst() : field.digestOf(today);
  }

  private static boolean isOpen(Event event) {
    End end = event.details().end();
    return end == null ? event.code().equals(Codes.STAY) : end.isOpen();
  }

  private void stop(String doubt) {
    request.stop(
        ("at site %s, the event %s was corrected by id, and %s. Correct it again and then load"
                + " again, or give --yes to keep it as it is")
            .formatted(request.site(), correction.id(), doubt));
  }

  private static Event asCorrectionOf(Event row, Event content) {
    return new Event(
        row.id(),
        row.revision() + 1,
        false,
        content.patient(),
        content.code(),
        content.time(),
        content.value(),
        content.unit(),
        content.details());
  }
}
