package org.halvern.site.source;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.halvern.formats.dataset.Tags;
import org.halvern.model.Event;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;

/**
 * ATLAS definitions go by the tags that keep an OMOP row's concept ids. A correction that is made
 * from an export still has them, and they would outrank its new code.
 */
public record ConceptIds(Supplier<EventStore> store) {
  private static final Set<String> KEYS = Set.of(Tags.HAS_IDS, Tags.STANDARD_ID, Tags.SOURCE_ID);

  /**
   * The event without those tags, if it changes the code and not them, or if the stored event has
   * none. So its repeats, and later corrections from the same export, lose them too.
   */
  public Event withoutStale(Event event) {
    Map<String, String> tags = event.details().tags();
    if (event.revision() == 1 || !tags.containsKey(Tags.HAS_IDS)) {
      return event;
    }
    try (NewestRows rows = store.get().newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      if (finder.find(event.id()).filter(row -> areStale(event, row.event())).isEmpty()) {
        return event;
      }
    }
    var kept = ImmutableSortedMap.copyOf(Maps.filterKeys(tags, key -> !KEYS.contains(key)));
    return event.with(event.details().withTags(kept));
  }

  public Difference.Events withoutStale(Difference.Events events) {
    return () -> {
      Event event = events.next();
      return event == null ? null : withoutStale(event);
    };
  }

  private static boolean areStale(Event sent, Event stored) {
    Map<String, String> ids = idsOf(stored);
    return ids.isEmpty() || (!stored.code().equals(sent.code()) && ids.equals(idsOf(sent)));
  }

  private static Map<String, String> idsOf(Event event) {
    return Maps.filterKeys(event.details().tags(), KEYS::contains);
  }
}
