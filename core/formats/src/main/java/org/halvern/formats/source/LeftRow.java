package org.halvern.formats.source;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.model.Event;

/**
 * A row that was corrected by id at a site, and that the site's share of a load does not have. The
 * load may have it in another form, or have dealt it to another site.
 *
 * @param keys one of these is among the {@link #keysOf} any event that may be it. Each begins with
 *     the digest of a patient, and a longer one is a closer likeness
 * @param isUnknown whether release 0.2 or an unload has kept nothing of it, so that it may be any
 *     new event
 * @param isKept whether a delta has it among the kept rows, so that only one of the delta's own may
 *     be it
 */
public record LeftRow(
    String site, String id, List<String> keys, boolean isUnknown, boolean isKept) {
  public LeftRow {
    keys = List.copyOf(keys);
  }

  public LeftRow(String site, String id, List<String> keys, boolean isUnknown) {
    this(site, id, keys, isUnknown, false);
  }

  /** Reads JSON that it does not trust. */
  public static List<LeftRow> listIn(JsonNode array) {
    return array
        .valueStream()
        .map(
            row ->
                new LeftRow(
                    row.path("site").asText(),
                    row.path("id").asText(),
                    row.path("keys").valueStream().map(JsonNode::asText).toList(),
                    row.path("isUnknown").asBoolean(),
                    row.path("isKept").asBoolean()))
        .toList();
  }

  /** Whether it can only be an event that a site has under no id, present or former. */
  @JsonIgnore
  public boolean isOfEarlierRelease() {
    return isUnknown
        || (id.length() > RowIds.CONTENT_CHARS + 2 && !RowIds.ofFirstRelease(id).isEmpty());
  }

  public static List<String> keysOf(Event event) {
    return keysOf(
        Original.patientOf(event),
        Original.codeOf(event),
        Original.contentOf(event),
        Original.aliasesOf(event));
  }

  public static List<String> keysOf(Original row) {
    return keysOf(row.patient(), row.code(), row.content(), row.aliases());
  }

  private static List<String> keysOf(
      String patient, String code, String content, List<String> aliases) {
    return Stream.concat(Stream.of(code, code + content), aliases.stream())
        .map(name -> patient + name)
        .toList();
  }

  /** The {@link Original#digestOf digest} of a key's patient. */
  public static String patientOf(String key) {
    return key.substring(0, Math.min(key.length(), Original.DIGEST_CHARS));
  }
}
