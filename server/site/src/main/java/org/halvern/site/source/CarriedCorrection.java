package org.halvern.site.source;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.Original;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.site.state.RowField;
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

  /**
   * @param add is given a correction for each code that the row has gained
   */
  void follow(NewestRows.Finder finder, Consumer<Event> add) {
    Event today =
        leftOut.stream()
            .filter(event -> Original.hadCode(event, original.code()))
            .findFirst()
            .orElse(leftOut.getFirst());
    String before = original.fields().isEmpty() ? recallFields(today, finder) : original.fields();
    Event unchanged = corrections.asRevised(correction);
    Event both = unchanged;
    List<String> after = new ArrayList<>();
    for (RowField field : RowField.values()) {
      String was = field.in(before);
      boolean isCorrected = !was.equals(field.digestOf(correction));
      boolean hasChanged = !was.equals(field.digestOf(today));
      boolean follows =
          !isCorrected
              && hasChanged
              && (field != RowField.VISIT || unchanged.patient().equals(today.patient()));
      both = follows ? field.copy(today, both) : both;
      after.add(follows ? field.digestOf(today) : isCorrected && hasChanged ? CONTESTED : was);
    }
    End end = both.details().end();
    if (end != null && end.time() < both.time()) {
      stop("its row has changed so that it would end before it starts");
      corrections.note(original.withFields(RowField.digestsOf(today)));
      return;
    }
    boolean isRecoded = !RowField.CODE.digestOf(both).equals(RowField.CODE.digestOf(unchanged));
    String fields = String.join(" ", after);
    corrections.note((isRecoded ? original.codedAs(today) : original).withFields(fields));
    Event revised = both;
    if (!revised.equals(unchanged)) {
      corrections.requireNoPartFor(correction.id());
      corrections.revise(correction, _ -> revised);
    }
    for (Event further : isRecoded ? leftOut : List.<Event>of()) {
      if (!further.code().equals(today.code()) && Original.isOtherCodeFor(further, today)) {
        add.accept(asCorrectionOf(further, RowField.CODE.copy(further, revised)));
        after.set(0, RowField.CODE.digestOf(further));
        corrections.note(Original.of(further.id(), further).withFields(String.join(" ", after)));
      }
    }
  }

  /** Releases before 0.5 kept no fields, and the corrected row stays only until a compaction. */
  private String recallFields(Event today, NewestRows.Finder finder) {
    if (request.replacesEarlierRelease() || request.replacesLegacy()) {
      // EarlierCorrections carries these over.
      return RowField.digestsOf(today);
    }
    List<Event> forms =
        finder.findFirstRevisions(correction.id()).stream()
            .filter(original::saysTheSameAs)
            .toList();
    if (forms.isEmpty() && isOpen(correction) && today.details().end() != null && !isOpen(today)) {
      stop("is still open, though its row has ended");
    }
    return Arrays.stream(RowField.values())
        .map(field -> recall(field, forms, today))
        .collect(Collectors.joining(" "));
  }

  /** Where the row's forms differ, the correction may have restored an earlier one. */
  private static String recall(RowField field, List<Event> forms, Event today) {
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
