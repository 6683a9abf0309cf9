package org.halvern.site.source;

import java.util.Locale;
import java.util.Optional;
import org.halvern.formats.source.ControlRow;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.site.state.FormerValues;
import org.halvern.site.state.RowFields;
import org.halvern.storage.NewestRows;

/**
 * A row of a refreshed event file whose id has a higher revision at the site. That id's revisions
 * are the hospital's, so no load can use one up to carry the file's changes over. It stops at them.
 */
record OutrankedRow(
    LoadRequest request, StoredCorrections corrections, Event row, Event correction) {
  /** An extract's own rows may have any revision, and are no corrections. */
  static boolean isCorrection(Event revised) {
    String source = revised.details().source();
    return ControlRow.in(revised).isEmpty()
        && (source.isEmpty()
            || SourceNames.isOfUnnamedFile(source)
            || !SourceNames.shown(source).equals(source));
  }

  /** Also remembers what the row says now, for later loads. */
  void check(NewestRows.Finder finder) {
    if (!isCorrection(correction) || !Original.isOfExtract(row)) {
      return;
    }
    lastForm(finder)
        .ifPresent(
            last -> {
              lostChange(last).ifPresent(this::stop);
              Original now = RowFields.originalOf(row);
              if (corrections.originalOf(finder, row.id()).filter(now::equals).isEmpty()) {
                corrections.note(now);
              }
            });
  }

  private Optional<Original> lastForm(NewestRows.Finder finder) {
    String id = row.id();
    return StoredCorrections.storedOriginal(finder, id)
        .or(() -> corrections.unloadedOriginal(finder, id).map(old -> old.ofSource(request.name())))
        .or(() -> finder.findFirstRevision(id).filter(request::owns).map(RowFields::originalOf))
        // A feed may be ahead of its extract in millions of rows, which no load can remember.
        .or(
            () ->
                Optional.of(presumedForm())
                    .filter(_ -> request.mayReloadUnloaded() || StoredIds.isOfFirstRelease(id))
                    .map(RowFields::originalOf))
        .filter(request::isOwn);
  }

  /** An erased source may have had other {@code --ids}, which the correction then still shows. */
  private Event presumedForm() {
    return FormerValues.differByIdsAlone(correction, row)
        ? row.withPatient(correction.patient())
        : row;
  }

  /** The name of a field that the file has changed, and the correction has not. */
  private Optional<String> lostChange(Original last) {
    if (correction.isErased()) {
      return Optional.empty();
    } else if (!last.isOf(row.patient())
        && (correction.deleted() || last.isOf(correction.patient()))) {
      return Optional.of("patient");
    } else if (correction.deleted()) {
      return Optional.of("code").filter(_ -> !Original.hadCode(row, last.code()));
    } else if (last.fields().isEmpty()) {
      return Optional.empty();
    }
    var before = new RowFields(last.fields());
    return RowFields.in(correction, row).stream()
        .filter(field -> before.get(field).equals(field.digestOf(correction)))
        .filter(field -> !before.get(field).equals(field.digestOf(row)))
        .map(field -> field.name().toLowerCase(Locale.ROOT))
        .findFirst();
  }

  private void stop(String field) {
    request.stop(
        ("at site %s, the event %s was corrected or retracted by id, and the file has since changed"
                + " its %s. Correct it again and then load again, or give --yes to leave that row out")
            .formatted(request.site(), row.id(), field));
  }
}
