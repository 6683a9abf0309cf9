package org.halvern.site.state;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.Records;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.model.Event;
import org.halvern.model.Qualifiers;
import org.halvern.model.RepeatedTags;

/** The digests of an event's fields and tags, as {@link Original#fields} stores them. */
public final class RowFields {
  private static final int NAME_CHARS = 4;

  /** These say which copy of a row gave the event, and nothing of what happened. */
  private static final Set<String> OF_ORIGIN =
      Set.of(Tags.TABLE, Records.TAG, ResourceVersion.NUMBER_TAG, ResourceVersion.TIME_TAG);

  /** A part of an event that a correction and its source can change apart from the others. */
  public interface Field {
    /** It is hashed into stored rows, so it may not change. */
    String name();

    String digestOf(Event event);

    /** The event with this field as the other has it. */
    Event copy(Event from, Event into);
  }

  /** All values of a tag that goes with no {@link RowField}. With none, its digest is empty. */
  record Tag(String key) implements Field {
    @Override
    public String name() {
      return "tag " + key;
    }

    @Override
    public String digestOf(Event event) {
      Map<String, String> own = valuesIn(event);
      return own.isEmpty() ? "" : Original.digestOf(String.join("\n", own.values()));
    }

    @Override
    public Event copy(Event from, Event into) {
      var tags = new TreeMap<>(into.details().tags());
      tags.keySet().removeAll(valuesIn(into).keySet());
      tags.putAll(valuesIn(from));
      return into.with(into.details().withTags(ImmutableSortedMap.copyOfSorted(tags)));
    }

    private Map<String, String> valuesIn(Event event) {
      return Maps.filterKeys(event.details().tags(), one -> RepeatedTags.plainKey(one).equals(key));
    }
  }

  private final SortedMap<String, String> digests = new TreeMap<>();

  public RowFields(String stored) {
    for (String word : Splitter.on(' ').omitEmptyStrings().split(stored)) {
      digests.put(word.substring(0, NAME_CHARS), word.substring(NAME_CHARS));
    }
  }

  public RowFields(Event event) {
    in(event).forEach(field -> put(field, field.digestOf(event)));
  }

  /** All that a site remembers of an event that is corrected. */
  public static Original originalOf(Event event) {
    return Original.of(event.id(), event).withFields(new RowFields(event).stored());
  }

  /** The fields that any of the events has. */
  public static List<Field> in(Event... events) {
    return Stream.<Field>concat(
            Arrays.stream(RowField.values()),
            Arrays.stream(events)
                .flatMap(event -> event.details().tags().keySet().stream())
                .map(RepeatedTags::plainKey)
                .filter(key -> !OF_ORIGIN.contains(key) && !RowField.hasTag(key))
                .distinct()
                .map(Tag::new))
        .toList();
  }

  public String get(Field field) {
    return digests.getOrDefault(keyOf(field), "");
  }

  /** Whether these are of a respelled code, which its resource wrote as it writes this event's. */
  public boolean hasWrittenCodeOf(Event event) {
    String unqualified = event.code().substring(Qualifiers.of(event.code()).length());
    String written = event.details().tags().getOrDefault(Tags.WRITTEN_CODE, unqualified);
    return get(new Tag(Tags.WRITTEN_CODE)).equals(Original.digestOf(written));
  }

  public static boolean isWrittenCode(Field field) {
    return field.equals(new Tag(Tags.WRITTEN_CODE));
  }

  public void put(Field field, String digest) {
    digests.compute(keyOf(field), (_, _) -> digest.isEmpty() ? null : digest);
  }

  public String stored() {
    return digests.entrySet().stream()
        .map(word -> word.getKey() + word.getValue())
        .collect(joining(" "));
  }

  private static String keyOf(Field field) {
    return Original.digestOf(field.name()).substring(0, NAME_CHARS);
  }
}
