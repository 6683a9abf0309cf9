package org.halvern.site.source;

import org.halvern.formats.EventSource;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.Texts;

/** The names of patients whom only one site can know. */
public record LocalIds(String site) {
  private static final String PREFIX = Texts.LOCAL_PREFIX;

  /** An export and a correction spell a stored name in full, so that is not prefixed again. */
  String nameOf(String id) {
    return id.startsWith(ownPrefix()) ? id : ownPrefix() + id;
  }

  public String idOf(String name) {
    return name.startsWith(ownPrefix()) ? name.substring(ownPrefix().length()) : name;
  }

  /** Refuses an event that would join another site's local patient. */
  public void check(Event event) {
    if (event.patient().startsWith(PREFIX) && !event.patient().startsWith(ownPrefix())) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "a patient begins with \"%s\", which marks a site's own ids; this site takes only \"%s\""
              .formatted(PREFIX, ownPrefix()));
    }
  }

  public Difference.Events checking(EventSource events) {
    return () -> {
      Event event = events.next();
      if (event != null) {
        check(event);
      }
      return event;
    };
  }

  private String ownPrefix() {
    return PREFIX + site + ":";
  }
}
