package org.halvern.formats;

import com.google.common.collect.ImmutableSortedMap;
import java.util.TreeMap;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.table.CellText;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Texts;

/**
 * Gives a ready-made event the spelling in which a site keeps it. A site's log applies this to what
 * earlier releases stored, so a change here needs a new format of that log.
 */
public final class NormalText {
  private NormalText() {}

  /**
   * With the same id and revision. Text that would be invalid once it is normal, such as a code of
   * nothing but padding, stays, and the event then gets only its patient's normal name.
   */
  public static Event of(Event event) {
    if (event.deleted() || isNormal(event)) {
      return event;
    }
    Event normal = event.withPatient(ofPatient(event.patient()));
    try {
      normal = withNormalContent(normal);
    } catch (BadField _) {
      // It was acknowledged as it is, or would have been by an earlier release.
    }
    // Its id was derived from its old text, and now has the look of a data set's.
    return StoredIds.isLegacy(normal) && !StoredIds.isLegacy(event)
        ? normal.with(Details.NONE.withSource(SourceNames.NOT_LEGACY))
        : normal;
  }

  /** A name that would then mean nobody, or be too long, stays. */
  public static String ofPatient(String name) {
    String normal = Texts.normalName(name);
    return CellText.meansNothing(normal.substring(Texts.startOfLocalId(normal)))
            || normal.length() > EventFields.MAX_TEXT_CHARS
        ? name
        : normal;
  }

  private static boolean isNormal(Event event) {
    Details details = event.details();
    if (!Texts.isNormalName(event.patient())
        || !Texts.isNormal(event.code())
        || !Texts.isNormal(event.unit())
        || !Texts.isNormal(details.visit())) {
      return false;
    }
    return (details.tags().isEmpty() && details.rowCodes().isEmpty())
        || (details.tags().keySet().stream().allMatch(Texts::isNormal)
            && details.tags().values().stream().allMatch(Texts::isNormal)
            && details.rowCodes().stream().allMatch(Texts::isNormal));
  }

  private static Event withNormalContent(Event event) {
    Details details = event.details();
    var tags = new TreeMap<String, String>();
    details
        .tags()
        .forEach((key, value) -> DetailTexts.putTag(tags, Texts.normal(key), Texts.normal(value)));
    return EventFields.check(
        new Event(
            event.id(),
            event.revision(),
            false,
            event.patient(),
            Texts.normal(event.code()),
            event.time(),
            event.value(),
            Texts.normal(event.unit()),
            details
                .withTags(ImmutableSortedMap.copyOfSorted(tags))
                .withVisit(Texts.normal(details.visit()))
                .withRowCodes(
                    details.rowCodes().stream()
                        .map(Texts::normal)
                        .filter(code -> !code.isEmpty())
                        .toList())));
  }
}
