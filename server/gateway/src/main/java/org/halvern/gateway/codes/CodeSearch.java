package org.halvern.gateway.codes;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.formats.vocabulary.VocabularyFile;
import org.halvern.formats.vocabulary.VocabularyFile.Concept;
import org.halvern.gateway.codes.Catalogue.Hit;
import org.halvern.node.work.Scheduler;

/**
 * One search. A code matches if the stem of each word is somewhere in the code or its name, in any
 * case. Codes that patients have come first, the commonest at the top. Codes that only the
 * vocabulary has follow, the broadest at the top, since those are the ones to put after UNDER.
 * Within each of the two, those that have the whole words come before those that have only stems.
 */
final class CodeSearch {
  static final int SLICE_CODES = 20_000;

  private record Match(Hit hit, boolean hasWholeWords) {}

  private final String text;

  /** The text, and its other spellings in a query: a concept's code and its {@code OMOP:id}. */
  private final Set<String> exact = new HashSet<>();

  private final List<String> words;
  private final List<String> stems;
  private final int limit;
  private final Catalogue catalogue;
  private final Comparator<Match> bestFirst;

  CodeSearch(String text, int limit, Catalogue catalogue) {
    this.text = CharMatcher.is('*').trimTrailingFrom(text.strip());
    this.words = Words.of(this.text);
    this.stems = words.stream().map(Words::stem).toList();
    this.limit = limit;
    this.catalogue = catalogue;
    exact.add(this.text);
    VocabularyFile all = catalogue.names().vocabulary();
    if (all != null) {
      exact.addAll(all.synonyms(this.text));
    }
    this.bestFirst =
        Comparator.comparing((Match match) -> !exact.contains(match.hit.code()))
            .thenComparing(match -> match.hit.rank() == 0)
            .thenComparing(match -> !match.hasWholeWords)
            .thenComparingLong(match -> -match.hit.rank())
            .thenComparingInt(match -> -match.hit.descendants())
            .thenComparing(match -> match.hit.code());
  }

  List<Hit> run(Scheduler.Job job) {
    List<String> codes = new ArrayList<>(catalogue.stored().keySet());
    List<Match> found =
        scan(job, codes.size(), (from, to) -> catalogue.named(codes.subList(from, to)));
    VocabularyFile all = catalogue.names().vocabulary();
    if (all != null) {
      Stream<Match> others =
          exact.stream().flatMap(code -> all.find(code).stream()).map(this::match);
      // With enough stored codes, only an exact match could still get in.
      if (found.size() < limit) {
        others =
            Stream.concat(
                others,
                scan(job, all.size(), (from, to) -> all.concepts(from, to, stems)).stream());
      }
      found = best(Stream.concat(found.stream(), others).distinct());
    }
    return found.stream().map(Match::hit).toList();
  }

  private interface Candidates {
    List<Concept> between(int from, int to);
  }

  private List<Match> scan(Scheduler.Job job, int count, Candidates candidates) {
    List<Match> found = Collections.synchronizedList(new ArrayList<>());
    job.run(
        Math.ceilDiv(count, SLICE_CODES),
        slice -> {
          int from = slice * SLICE_CODES;
          List<Concept> concepts = candidates.between(from, Math.min(count, from + SLICE_CODES));
          found.addAll(
              best(
                  concepts.stream()
                      .filter(one -> has(one, stems) || exact.contains(one.code()))
                      .map(this::match)));
        });
    return best(found.stream());
  }

  private Match match(Concept concept) {
    return new Match(catalogue.hit(concept), has(concept, words));
  }

  private static boolean has(Concept concept, List<String> words) {
    String code = Words.lower(concept.code());
    String name = Words.lower(concept.name());
    for (String word : words) {
      if (!code.contains(word) && !name.contains(word)) {
        return false;
      }
    }
    return true;
  }

  private List<Match> best(Stream<Match> matches) {
    return matches.collect(Comparators.least(limit, bestFirst));
  }
}
