package org.halvern.formats.table;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;

/** Parquet has no place for a column's zone, so Arrow's writers put their schema in its footer. */
final class ArrowZones {
  private static final String KEY = "ARROW:schema";

  /** Stands before a message's length, from Arrow 0.15 on. */
  private static final int CONTINUATION = -1;

  /** The zone database has these. Java's other short names, such as IST, are ambiguous. */
  private static final List<String> OMITTED_BY_JAVA = List.of("EST", "MST", "HST");

  private ArrowZones() {}

  /** By column, the zones other than UTC. */
  static Map<String, ZoneId> in(Map<String, String> footer) {
    Map<String, ZoneId> zones = new HashMap<>();
    writtenZones(footer)
        .forEach(
            (column, zone) -> {
              if (!zone.isEmpty() && !named(zone).normalized().equals(ZoneOffset.UTC)) {
                zones.put(column, named(zone));
              }
            });
    return zones;
  }

  /** The columns of wall times, which have no zone. */
  static Set<String> withoutZone(Map<String, String> footer) {
    return Set.copyOf(Maps.filterValues(writtenZones(footer), String::isEmpty).keySet());
  }

  /** Of each column of timestamps; empty for none. */
  private static Map<String, String> writtenZones(Map<String, String> footer) {
    Map<String, String> zones = new HashMap<>();
    String encoded = footer.get(KEY);
    if (encoded == null) {
      return zones;
    }
    var bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).order(ByteOrder.LITTLE_ENDIAN);
    bytes.position(bytes.getInt(0) == CONTINUATION ? 2 * Integer.BYTES : Integer.BYTES);
    var schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    for (int i = 0; i < schema.fieldsLength(); i++) {
      Field field = schema.fields(i);
      if (field.typeType() == Type.Timestamp) {
        String zone = ((Timestamp) field.type(new Timestamp())).timezone();
        zones.put(field.name(), Strings.nullToEmpty(zone));
      }
    }
    return zones;
  }

  /** Writers take a name in any case. */
  static ZoneId named(String name) {
    return Stream.concat(ZoneId.getAvailableZoneIds().stream(), OMITTED_BY_JAVA.stream())
        .filter(known -> Ascii.equalsIgnoreCase(known, name))
        .findAny()
        .map(known -> ZoneId.of(known, ZoneId.SHORT_IDS))
        .orElseGet(() -> ZoneId.of(name));
  }
}
