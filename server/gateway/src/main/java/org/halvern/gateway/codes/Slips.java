package org.halvern.gateway.codes;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.halvern.node.work.Scheduler;

/**
 * For a code that was not found, the stored ones that are one slip of the hand away. A near number
 * is another thing, so they are only ever listed to choose from.
 */
final class Slips {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final LevenshteinDistance UP_TO_ONE = new LevenshteinDistance(1);

  /** Nearly every code is a slip away from a shorter text. */
  private static final int SHORTEST = 4;

  private record Near(String code, boolean isSwap, long rank) {}

  /** Few codes are a swap away, and many a wrong digit. */
  private static final Comparator<Near> BEST_FIRST =
      Comparator.comparing((Near near) -> !near.isSwap)
          .thenComparingLong(near -> -near.rank)
          .thenComparing(Near::code);

  private final String typed;
  private final Set<String> swapped;

  Slips(String text) {
    typed = Words.lower(Words.withPlainDashes(text.strip()));
    swapped =
        IntStream.range(1, typed.length())
            .mapToObj(this::swappedBefore)
            .collect(Collectors.toSet());
  }

  List<Catalogue.Hit> among(Catalogue catalogue, int limit, Scheduler.Job job) {
    if (typed.length() < SHORTEST || DIGIT.matchesNoneOf(typed) || typed.contains(" ")) {
      return List.of();
    }
    return catalogue
        .inEachSlice(
            job,
            stored ->
                stored
                    .filter(entry -> isNear(codeIn(entry)))
                    .map(entry -> near(entry, catalogue))
                    .collect(Comparators.least(limit, BEST_FIRST)))
        .stream()
        .sorted(BEST_FIRST)
        .limit(limit)
        .map(near -> catalogue.hit(near.code))
        .toList();
  }

  private Near near(SearchTexts.Entry entry, Catalogue catalogue) {
    String code = catalogue.codeOf(entry);
    return new Near(code, swapped.contains(codeIn(entry)), catalogue.rank(code, entry.place()));
  }

  private boolean isNear(String code) {
    return swapped.contains(code) || UP_TO_ONE.apply(typed, code) >= 0;
  }

  /** With its system only if one was typed. */
  private String codeIn(SearchTexts.Entry entry) {
    String code = entry.text().substring(0, entry.text().indexOf(' '));
    return typed.contains(":") ? code : code.substring(code.indexOf(':') + 1);
  }

  private String swappedBefore(int at) {
    return typed.substring(0, at - 1)
        + typed.charAt(at)
        + typed.charAt(at - 1)
        + typed.substring(at + 1);
  }
}
