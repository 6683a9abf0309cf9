package org.halvern.formats;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.hash.Hashing;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.halvern.model.AsWritten;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.NewerTags;

/**
 * The tags that ATLAS definitions read in place of an OMOP event's own fields. A correction that is
 * made from an export still has them, and they would outrank what it changes. So an export marks
 * which fields they go with, and what is stored follows from the sent event alone.
 */
public final class DerivedTags {
  /** Never stored. Exports outlive releases, so its digests must never change. */
  private static final String MARK = "as_exported";

  private static final int DIGEST_CHARS = 8;
  private static final Pattern MARK_FORM = Pattern.compile("( ?[0-9a-f]{8}-[0-9a-f]{8})+");

  /** Tags, and the field that they follow from. Its word in a mark has a digest of each. */
  private record Group(Function<Event, String> field, List<String> keys) {
    boolean isIn(Map<String, String> tags) {
      return keys.stream().anyMatch(tags::containsKey);
    }

    String head(Event event) {
      var tags = new StringJoiner(";");
      for (String key : keys) {
        String value = event.details().tags().get(key);
        if (value != null) {
          tags.add(key + "=" + value);
        }
      }
      return digest(tags.toString()) + "-";
    }

    String word(Event event) {
      return head(event) + digest(field.apply(event));
    }
  }

  private static final Group IDS =
      new Group(Event::code, List.of(NewerTags.STANDARD_ID, NewerTags.SOURCE_ID));

  private static final List<Group> GROUPS =
      Stream.concat(
              Stream.of(
                  IDS,
                  new Group(event -> Long.toString(event.time()), List.of(AsWritten.DATE)),
                  new Group(DerivedTags::endOf, List.of(AsWritten.END, NewerTags.EMPTY_END)),
                  new Group(
                      event -> Long.toString(Double.doubleToLongBits(event.value())),
                      List.of(AsWritten.VALUE))),
              AsWritten.CONCEPT_TAGS.stream().sorted().map(DerivedTags::idOf))
          .toList();

  private DerivedTags() {}

  /** Whether the tags have any that follows from a field. */
  public static boolean areAmong(Map<String, String> tags) {
    return GROUPS.stream().anyMatch(group -> group.isIn(tags));
  }

  /** The event as an export shows it. What earlier releases stored is shown as they showed it. */
  public static Event marked(Event event) {
    Map<String, String> tags = event.details().tags();
    if (!tags.containsKey(NewerTags.HAS_IDS)
        || tags.size() >= EventFields.MAX_TAGS
        || !areAmong(tags)) {
      return event;
    }
    var mark = new StringJoiner(" ");
    GROUPS.stream().filter(group -> group.isIn(tags)).forEach(group -> mark.add(group.word(event)));
    var withMark = new TreeMap<>(tags);
    withMark.putIfAbsent(MARK, mark.toString());
    return with(event, withMark);
  }

  /**
   * The event without its mark, and without the tags that have stayed while their field changed.
   */
  public static Event unmarked(Event event) {
    String mark = event.details().tags().get(MARK);
    if (mark == null || !MARK_FORM.matcher(mark).matches()) {
      return event;
    }
    var tags = new TreeMap<>(event.details().tags());
    tags.remove(MARK);
    for (String word : Splitter.on(' ').split(mark)) {
      for (Group group : GROUPS) {
        if (group.isIn(tags)
            && word.startsWith(group.head(event))
            && !word.equals(group.word(event))) {
          group.keys.forEach(tags::remove);
          if (group.equals(IDS)) {
            tags.replace(NewerTags.HAS_IDS, NewerTags.NO);
          }
        }
      }
    }
    return with(event, tags);
  }

  private static Event with(Event event, Map<String, String> tags) {
    return event.with(event.details().withTags(ImmutableSortedMap.copyOf(tags)));
  }

  private static Group idOf(String tag) {
    return new Group(
        event -> event.details().tags().getOrDefault(tag, ""), List.of(AsWritten.idOf(tag)));
  }

  private static String endOf(Event event) {
    End end = event.details().end();
    return end == null ? "" : Long.toString(end.time());
  }

  private static String digest(String text) {
    long hash = Hashing.murmur3_128().hashUnencodedChars(text).asLong();
    return HexFormat.of().toHexDigits(hash, DIGEST_CHARS);
  }
}
