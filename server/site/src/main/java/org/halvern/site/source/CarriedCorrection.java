package org.halvern.site.source;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
      boolean follows =
          was.equals(field.digestOf(correction))
              && !was.equals(field.digestOf(today))
              && (field != RowField.VISIT || unchanged.patient().equals(today.patient()));
      both = follows ? field.copy(today, both) : both;
      after.add(follows ? field.digestOf(today) : was);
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
    Event first =
        finder.findFirstRevision(correction.id()).filter(original::saysTheSameAs).orElse(null);
    if (first == null && isOpen(correction) && today.details().end() != null && !isOpen(today)) {
      stop("is still open, though its row has ended");
    }
    return RowField.digestsOf(first == null || !first.code().equals(today.code()) ? today : first);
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
