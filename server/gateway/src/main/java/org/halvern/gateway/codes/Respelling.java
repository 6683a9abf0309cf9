package org.halvern.gateway.codes;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.halvern.node.work.Scheduler;

/**
 * For a search that found nothing, the nearest that finds a stored code: its words respelt as that
 * code has them, less those that it lacks. Words with digits are never respelt, since a near number
 * is another thing.
 */
final class Respelling {
  private static final CharMatcher LETTER = CharMatcher.forPredicate(Character::isLetter);
  private static final Splitter INTO_WORDS = Splitter.on(LETTER.negate()).omitEmptyStrings();

  /** Shorter words are too like others to respell, and say too little to search for alone. */
  private static final int SHORTEST_WORD = 4;

  private static final int SHORTEST_WITH_TWO_EDITS = 7;
  private static final LevenshteinDistance UP_TO_TWO = new LevenshteinDistance(2);

  /** {@code letters} counts the typed letters that the code matches. */
  private record Candidate(String search, int letters, int respelt) {}

  private static final Comparator<Candidate> BEST_FIRST =
      Comparator.comparingInt((Candidate candidate) -> -candidate.letters)
          .thenComparingInt(Candidate::respelt)
          .thenComparing(Candidate::search);

  private final List<String> words;
  private final List<String> stems;

  Respelling(String text) {
    words = Words.of(Words.withPlainDashes(text));
    stems = words.stream().map(Words::stem).toList();
  }

  Optional<String> among(Catalogue catalogue, Scheduler.Job job) {
    return catalogue
        .inEachSlice(
            job,
            stored ->
                stored
                    .map(one -> asIn(one.text()))
                    .filter(candidate -> candidate.letters > 0)
                    .collect(Comparators.least(1, BEST_FIRST)))
        .stream()
        .min(BEST_FIRST)
        .map(Candidate::search);
  }

  private Candidate asIn(String text) {
    List<String> kept = new ArrayList<>();
    int letters = 0;
    int respelt = 0;
    for (int i = 0; i < words.size(); i++) {
      String word = words.get(i);
      Optional<String> found = text.contains(stems.get(i)) ? Optional.of(word) : near(word, text);
      if (found.isPresent()) {
        kept.add(found.get());
        letters += word.length() < SHORTEST_WORD ? 0 : word.length();
        respelt += found.get().equals(word) ? 0 : 1;
      }
    }
    return new Candidate(String.join(" ", kept), letters, respelt);
  }

  private static Optional<String> near(String word, String text) {
    if (word.length() >= SHORTEST_WORD && LETTER.matchesAllOf(word)) {
      int allowed = word.length() < SHORTEST_WITH_TWO_EDITS ? 1 : 2;
      for (String other : INTO_WORDS.split(text)) {
        int edits = UP_TO_TWO.apply(word, other);
        if (edits >= 0 && edits <= allowed) {
          return Optional.of(other);
        }
      }
    }
    return Optional.empty();
  }
}
