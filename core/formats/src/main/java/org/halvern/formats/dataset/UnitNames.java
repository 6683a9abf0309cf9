package org.halvern.formats.dataset;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.model.Units;

/** Tells a unit from other words, so that "95 sec" is a number and "3 colonies seen" is none. */
public final class UnitNames {
  /** Those that {@link Units} lacks, since it has only what is spelled in several ways. */
  private static final String OTHERS =
      """
      m cm mm um nm km ft feet meter meters grams kilograms oz ounces pound pounds liters
      ms msec millisecond milliseconds wk wks week weeks mo month months y yr yrs year years
      pa kpa torr c f k °c °f deg degrees ° ‰ ppm cal kcal kj j w mv uv hz khz db gy cgy bq mbq
      fmol eq osm ratio index inr ph log log10 cfu au eu gpl mpl sd mets score points wbc wbcs
      """;

  private static final Set<String> FACTORS =
      Stream.concat(
              Units.factorSpellings().stream(),
              Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToStream(OTHERS))
          .map(Ascii::toLowerCase)
          .collect(Collectors.toUnmodifiableSet());

  /** One word with a slash, or in UCUM's brackets. */
  private static final Pattern BY_SHAPE =
      Pattern.compile("[\\p{L}\\[{][^ /]*/[^ ]+|/[\\p{L}\\[{][^ ]*|\\p{L}*(\\[[^ ]+]|\\{[^ ]+})");

  /** A factor may be counted, as in /100 WBC, or say what it is of, as in ng/mL FEU. */
  private static final Pattern AROUND_FACTOR =
      Pattern.compile("^(per|100+(?=\\p{L}))|(?<=.)(feu|ddu|creat)$");

  private UnitNames() {}

  public static boolean isUnit(String text) {
    if (BY_SHAPE.matcher(text).matches()) {
      return !Ascii.equalsIgnoreCase(text, "N/A");
    }
    String plain = Ascii.toLowerCase(Units.canonical(text.replace('×', 'x')));
    return !text.isBlank()
        && Splitter.on('/')
            .splitToStream(plain.startsWith("/") ? plain.substring(1) : plain)
            .allMatch(UnitNames::isFactor);
  }

  private static boolean isFactor(String word) {
    return FACTORS.contains(word) || FACTORS.contains(AROUND_FACTOR.matcher(word).replaceAll(""));
  }
}
