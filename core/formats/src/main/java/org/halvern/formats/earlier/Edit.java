package org.halvern.formats.earlier;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.dataset.Tags;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * What a correction changed in a data set's event. The same change can be made in the event that
 * its row gives today: each field is the correction's where that differs from {@code before}, and
 * else today's.
 */
public record Edit(Event before, Event after) {
  private interface Field extends Function<Event, @Nullable Object> {
    default boolean differs(Event one, Event other) {
      return !Objects.equals(apply(one), apply(other));
    }
  }

  private static final Field TIME = event -> List.of(event.time(), event.localDate());
  private static final Field END =
      event -> Optional.ofNullable(event.details().end()).map(End::time);

  /** One release may have as text what another has as a value. */
  private static final Field RESULT =
      event ->
          Arrays.asList(
              event.value(), event.details().bound(), event.details().tags().get(Tags.RESULT));

  public boolean changesCode() {
    return !before.code().equals(after.code());
  }

  /** Whether the event no longer says that this happened to this patient at this time. */
  public boolean displaces() {
    return after.deleted()
        || changesCode()
        || !before.patient().equals(after.patient())
        || ((before.details().dateAlone() && after.details().dateAlone())
            ? before.localDate() != after.localDate()
            : TIME.differs(before, after));
  }

  /** Why the change cannot be made in that event. */
  public Optional<String> conflictWith(Event today) {
    if (bothChange(Event::code, today)) {
      return Optional.of("it changed the code, which is now spelled otherwise");
    } else if (bothChange(RESULT, today) && (before.hasValue() || !after.hasValue())) {
      return Optional.of("it changed the result, which is now read otherwise");
    }
    End end = withField(END, today).details().end();
    return end != null && end.time() < withField(TIME, today).time()
        ? Optional.of("it would now end before it starts")
        : Optional.empty();
  }

  /** Has the correction's id, revision and source. */
  public Event madeIn(Event today) {
    Event timed = TIME.differs(before, after) ? after : today;
    Event result = withField(RESULT, today);
    Event coded = changesCode() ? after : withField(event -> event.details().rowCodes(), today);
    var details =
        new Details(
            timed.details().dayShift(),
            timed.details().dateAlone(),
            timed.details().offset(),
            withField(END, today).details().end(),
            result.details().bound(),
            tagsIn(today, result),
            withField(event -> event.details().visit(), today).details().visit(),
            coded.details().rowCodes(),
            after.details().source());
    return DerivedTags.unmarked(
        new Event(
            after.id(),
            after.revision(),
            false,
            after.patient(),
            withField(Event::code, today).code(),
            timed.time(),
            result.value(),
            withField(Event::unit, today).unit(),
            details));
  }

  /** With the mark of an export, so that no tag of today's row outranks a corrected field. */
  private ImmutableSortedMap<String, String> tagsIn(Event today, Event result) {
    Map<String, String> exported = DerivedTags.inText(DerivedTags.marked(today));
    Event marked = today.with(today.details().withTags(ImmutableSortedMap.copyOf(exported)));
    var tags = new TreeMap<String, String>();
    for (String key : Sets.union(exported.keySet(), after.details().tags().keySet())) {
      Event from =
          key.equals(Tags.RESULT)
              ? result
              : withField(event -> event.details().tags().get(key), marked);
      tags.compute(key, (_, _) -> from.details().tags().get(key));
    }
    return ImmutableSortedMap.copyOfSorted(tags);
  }

  /**
   * The part of the change that holds for a further event of the row: what that has in common with
   * the event which the correction stands for.
   */
  public Edit sharedBy(Event further, Event corrected) {
    Event timed = TIME.differs(further, corrected) ? before : after;
    Event valued = RESULT.differs(further, corrected) ? before : after;
    Event ended = END.differs(further, corrected) ? before : after;
    Details details =
        after
            .details()
            .withDating(
                timed.details().dayShift(), timed.details().dateAlone(), timed.details().offset())
            .withEnd(ended.details().end())
            .withBound(valued.details().bound());
    return new Edit(
        before,
        new Event(
            further.id(),
            further.revision() + 1,
            false,
            after.patient(),
            before.code(),
            timed.time(),
            valued.value(),
            valued.unit(),
            details));
  }

  private boolean bothChange(Field field, Event today) {
    return field.differs(before, after)
        && field.differs(before, today)
        && field.differs(after, today);
  }

  private Event withField(Field field, Event today) {
    return field.differs(before, after) || !field.differs(before, today) ? after : today;
  }
}
