package org.halvern.site.http;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.halvern.formats.BadField;
import org.halvern.formats.DetailTexts;
import org.halvern.formats.EventFields;
import org.halvern.formats.Field;
import org.halvern.formats.FormerReadings;
import org.halvern.model.Event;

/** One event of a write, with its text as it was sent. */
final class SentEvent {
  private final Map<Field, String> texts = new EnumMap<>(Field.class);
  private final List<Map.Entry<String, String>> tags = new ArrayList<>();
  private boolean isNormal = true;

  void put(Field field, String text) {
    texts.put(field, noted(text));
  }

  void putTag(String key, String value) {
    // One more may be the mark of an export.
    if (tags.size() > EventFields.MAX_TAGS) {
      throw new BadField(Field.TAGS, "are more than " + EventFields.MAX_TAGS);
    }
    tags.add(Map.entry(noted(key), noted(value)));
  }

  Event read() {
    return read(EventFields::normal);
  }

  /** As earlier releases read it, the later first. Empty if the text is normal as it stands. */
  List<Event> formerReadings() {
    return isNormal ? List.of() : FormerReadings.of(this::read);
  }

  private String noted(String text) {
    isNormal &= !FormerReadings.differFor(text);
    return text;
  }

  private Event read(UnaryOperator<String> rule) {
    return EventFields.parse(
        field -> {
          if (field == Field.TAGS && !tags.isEmpty()) {
            return DetailTexts.formatList(
                tags.stream()
                    .map(tag -> rule.apply(tag.getKey()) + "=" + rule.apply(tag.getValue()))
                    .toList());
          }
          String text = texts.get(field);
          return text == null ? null : rule.apply(text);
        });
  }
}
