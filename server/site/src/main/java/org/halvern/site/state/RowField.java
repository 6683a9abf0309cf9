package org.halvern.site.state;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Original;
import org.halvern.model.AsWritten;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;

/**
 * The parts of an event that a correction and its source can change apart from each other. Their
 * digests are stored in this order as {@link Original#fields}, so neither may change.
 */
public enum RowField {
  CODE(Tags.COLUMN, Tags.SOURCE, Tags.STANDARD, Tags.SOURCE_ID, Tags.STANDARD_ID),
  TIME(Tags.WRITTEN_DATE, Tags.PRECISION),
  END(Tags.WRITTEN_END, Tags.EMPTY_END),
  RESULT(Tags.RESULT, Tags.UNIT, AsWritten.idOf(Tags.UNIT), AsWritten.VALUE),
  VISIT,
  SUPPLY(Tags.DAYS_SUPPLY);

  @SuppressWarnings("ImmutableEnumChecker") // It is a List.of.
  private final List<String> tags;

  RowField(String... tags) {
    this.tags = List.of(tags);
  }

  /** All that a site remembers of an event that is corrected. */
  public static Original originalOf(Event event) {
    return Original.of(event.id(), event).withFields(digestsOf(event));
  }

  public static String digestsOf(Event event) {
    return Arrays.stream(values()).map(field -> field.digestOf(event)).collect(joining(" "));
  }

  @SuppressWarnings("EnumOrdinal") // The order is fixed.
  public String in(String digests) {
    List<String> words = Splitter.on(' ').splitToList(digests);
    return ordinal() < words.size() ? words.get(ordinal()) : "";
  }

  /** Loads move a date alone within its day, which is no change. */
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
                  event.unit(),
                  details.tags().getOrDefault(Tags.RESULT, ""));
          case VISIT -> VisitDates.asWritten(details.visit());
          case SUPPLY -> details.tags().getOrDefault(Tags.DAYS_SUPPLY, "");
        });
  }

  /** The event with this field, and the tags that go with it, as the other has them. */
  public Event copy(Event from, Event into) {
    var copied = new TreeMap<>(into.details().tags());
    tags.forEach(key -> copied.compute(key, (_, _) -> from.details().tags().get(key)));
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
        valued.unit(),
        new Details(
            timed.details().dayShift(),
            timed.details().dateAlone(),
            timed.details().offset(),
            (this == END ? from : into).details().end(),
            valued.details().bound(),
            ImmutableSortedMap.copyOfSorted(copied),
            (this == VISIT ? from : into).details().visit(),
            coded.details().rowCodes(),
            into.details().source()));
  }
}
