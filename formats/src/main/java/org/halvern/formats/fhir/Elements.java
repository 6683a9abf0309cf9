package org.halvern.formats.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.halvern.formats.EventTimes;
import org.halvern.formats.dataset.CodeSystems;
import org.jspecify.annotations.Nullable;

/** FHIR's data types. */
final class Elements {
  private static final Pattern PARTIAL_DATE = Pattern.compile("\\d{4}(-\\d\\d)?");

  private Elements() {}

  /** Empty for an absent or null element. */
  static String text(JsonNode element) {
    return element.asText("").strip();
  }

  /** One code for each coding of a CodeableConcept. */
  static List<String> codes(JsonNode concept) {
    List<String> codes = new ArrayList<>(1);
    for (JsonNode coding : concept.path("coding")) {
      codes.add(CodeSystems.code(text(coding.path("system")), text(coding.path("code"))));
    }
    return codes;
  }

  static boolean isPartialDate(String text) {
    return text.length() < 8 && PARTIAL_DATE.matcher(text).matches();
  }

  /** Null if absent, or only a year or month, which cannot be ordered among days. */
  static @Nullable Long time(JsonNode element, ZoneId zone) {
    String text = text(element.isObject() ? element.path("start") : element);
    return text.isEmpty() || isPartialDate(text) ? null : EventTimes.parse(text, zone);
  }
}
