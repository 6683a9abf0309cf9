package org.halvern.language;

import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.query.Selector;

/** Names each code, prefix and UNDER of a query, for a table. */
final class WrittenCodes {
  private WrittenCodes() {}

  /**
   * Each goes by its quoted text. Where that is written in several ways, its keywords come first.
   *
   * @param readings the stored codes that each of the parts stands for, if it is such a code
   */
  static Map<String, Selector> of(
      List<Selector> parts, IdentityHashMap<Selector, Selector> readings) {
    Map<String, Map<String, Selector>> byText = new LinkedHashMap<>();
    for (Selector part : parts) {
      Selector stored = readings.get(part);
      if (stored != null) {
        byText
            .computeIfAbsent(textOf(part), _ -> new LinkedHashMap<>())
            .merge(
                keywordsOf(part),
                stored,
                (one, other) -> one.equals(other) ? one : new Selector.AnyOf(List.of(one, other)));
      }
    }
    Map<String, Selector> named = new LinkedHashMap<>();
    byText.forEach(
        (text, ways) ->
            ways.forEach(
                (keywords, stored) ->
                    named.put(ways.size() == 1 ? text : keywords + text, stored)));
    return named;
  }

  static String textOf(Selector part) {
    return switch (part) {
      case Selector.Under under -> under.code();
      case Selector.Prefix prefix -> prefix.text() + "*";
      default -> ((Selector.Code) part).text();
    };
  }

  private static String keywordsOf(Selector part) {
    return part instanceof Selector.Under under
        ? switch (under.reach()) {
          case BELOW -> "UNDER ";
          case MAPPED -> "MAPPED TO ";
          case MAPPED_BELOW -> "MAPPED TO UNDER ";
        }
        : "";
  }
}
