package org.halvern.node.http;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.javalin.http.Context;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;

/** Reads the parts of a request's path and query string. */
public final class Parameters {
  private Parameters() {}

  static String pathOf(String route) {
    return route.split("\\?", 2)[0];
  }

  static List<String> namedIn(String route) {
    return Splitter.on(CharMatcher.anyOf("?&")).splitToStream(route).skip(1).toList();
  }

  /** A misspelt filter must not pass for none, nor one that is given twice or cannot be decoded. */
  static void requireKnown(Context request, List<String> known) {
    Set<String> seen = new HashSet<>();
    for (String pair :
        Splitter.on('&').omitEmptyStrings().split(Strings.nullToEmpty(request.queryString()))) {
      String name = pair.split("=", 2)[0];
      if (!known.contains(name)) {
        String takes = known.isEmpty() ? "none" : "only " + String.join(", ", known);
        throw new Refusal(
            ErrorCode.UNKNOWN_PARAMETER,
            "there is no parameter \"" + name + "\"; this route takes " + takes);
      }
      if (!seen.add(name)) {
        throw new Refusal(ErrorCode.UNKNOWN_PARAMETER, "\"" + name + "\" is given twice");
      }
      if (request.queryParam(name) == null) {
        throw new Refusal(ErrorCode.BAD_INPUT, "\"" + name + "\" is not rightly percent-encoded");
      }
    }
  }

  /** A whole number from 1 to {@code most}; anything else is refused with 400. */
  public static long number(String name, String text, long most) {
    Long number = Longs.tryParse(text);
    if (number == null || number < 1 || number > most) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "\"" + name + "\" must be a whole number from 1 to " + most);
    }
    return number;
  }

  /** The start of a date, in UTC. */
  public static Instant startOfDate(String name, String text) {
    try {
      if (text.length() == "2026-01-31".length()) {
        return LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
      }
    } catch (DateTimeParseException _) {
      // Refused below.
    }
    throw new Refusal(
        Refusal.Kind.BAD_INPUT, "\"%s\" must be a date such as 2026-01-31".formatted(name));
  }
}
