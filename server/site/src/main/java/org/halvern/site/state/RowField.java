package org.halvern.site.state;

import java.util.Arrays;
import java.util.List;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Original;
import org.halvern.model.AsWritten;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;

/** The fields that every event has, each with the tags that go with it. */
public enum RowField implements RowFields.Field {
  CODE(Tags.COLUMN, Tags.SOURCE, Tags.STANDARD, Tags.SOURCE_ID, Tags.STANDARD_ID),
  TIME(Tags.WRITTEN_DATE, Tags.PRECISION),
  END(Tags.WRITTEN_END, Tags.EMPTY_END),
  RESULT(Tags.RESULT, AsWritten.VALUE),
  UNIT(Tags.UNIT, AsWritten.idOf(Tags.UNIT)),
  VISIT,
  SUPPLY(Tags.DAYS_SUPPLY);

  @SuppressWarnings("ImmutableEnumChecker") // It is a List.of.
  private final List<String> tags;

  RowField(String... tags) {
    this.tags = List.of(tags);
  }

  static boolean hasTag(String key) {
    return Arrays.stream(values()).anyMatch(field -> field.tags.contains(key));
  }

  /** Loads move a date alone within its day, which is no change. */
  @Override
  public String digestOf(Event event) {
    Details details = event.details();
    End end = details.end();
    return Original.digestOf(
        switch (this) {
          case CODE -> event.code() + "\n" + String.join("\n", details.rowCodes());
          case TIME -> Long.toString(details.dateAlone() ? event.localDate() : event.time());
          case END ->
              end == null ? "" : Long.toString(end.dateAlone() ? end.localDate() : end.time());
          case RESULT ->
              String.join(
                  "\n",
                  Long.toString(Double.doubleToLongBits(event.value())),
                  details.bound().kind().name(),
                  Long.toString(Double.doubleToLongBits(details.bound().upper())),
                  new RowFields.Tag(Tags.RESULT).digestOf(event));
          case UNIT -> event.unit();
          case VISIT -> VisitDates.asWritten(details.visit());
          case SUPPLY -> details.tags().getOrDefault(Tags.DAYS_SUPPLY, "");
        });
  }

  @Override
  public Event copy(Event from, Event into) {
    Event tagged = into;
    for (String key : tags) {
      tagged = new RowFields.Tag(key).copy(from, tagged);
    }
    Event coded = this == CODE ? from : into;
    Event timed = this == TIME ? from : into;
    Event valued = this == RESULT ? from : into;
    return new Event(
        into.id(),
        into.revision(),
        false,
        into.patient(),
        coded.code(),
        timed.time(),
        valued.value(),
        (this == UNIT ? from : into).unit(),
        new Details(
            timed.details().dayShift(),
            timed.details().dateAlone(),
            timed.details().offset(),
            (this == END ? from : into).details().end(),
            valued.details().bound(),
            tagged.details().tags(),
            (this == VISIT ? from : into).details().visit(),
            coded.details().rowCodes(),
            into.details().source()));
  }
}
