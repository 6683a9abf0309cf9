package org.halvern.language;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.model.Vocabulary;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;
import org.jspecify.annotations.Nullable;

/** The codes that UNDER and MAPPED TO bring. A qualifier before the code stands before each. */
final class Expansions {
  private static final java.util.regex.Pattern NESTS_BY_PREFIX =
      java.util.regex.Pattern.compile("(ICD\\d+[A-Z]*|ATC):.+");

  private final Origins origins;
  private final Vocabulary vocabulary;
  private final Rules rules;
  private final Map<Selector.Under, Integer> counts = new HashMap<>();
  private int total;

  private Expansions(Origins origins, Vocabulary vocabulary, Rules rules) {
    this.rules = rules;
    this.origins = origins;
    this.vocabulary = vocabulary;
  }

  /** A vocabulary finds a code quickest just after it has listed it, so they are not gathered. */
  static Stream<String> of(Selector.Under under, Vocabulary vocabulary, Rules rules) {
    String qualifier = rules.qualifierOf(under.code());
    Stream<String> codes = rules.spellings(concept(under, vocabulary, rules));
    if (under.reach() != Selector.Under.Reach.MAPPED) {
      codes =
          codes.flatMap(
              code -> Stream.concat(Stream.of(code), vocabulary.descendants(code).stream()));
    }
    if (under.reach() != Selector.Under.Reach.BELOW) {
      codes = codes.flatMap(each -> vocabulary.mappedTo(each).stream());
    }
    return codes.map(each -> qualifier.isEmpty() ? each : qualifier + each).distinct();
  }

  /** The code, and the others of its concept, each as it may be stored. */
  static Stream<String> spellings(String code, @Nullable Vocabulary vocabulary, Rules rules) {
    String qualifier = rules.qualifierOf(code);
    Stream<String> synonyms =
        vocabulary == null
            ? Stream.empty()
            : rules
                .spellings(code.substring(qualifier.length()))
                .flatMap(each -> vocabulary.synonyms(each).stream());
    return Stream.concat(Stream.of(code), synonyms.map(qualifier::concat))
        .flatMap(rules::spellings);
  }

  /**
   * Counts them before they are built. Refuses an UNDER that passes the limit on codes, or that
   * would quietly miss its own.
   */
  static int total(Analyzer.Analysis query, Vocabulary vocabulary) {
    Expansions expansions = new Expansions(query.origins(), vocabulary, query.rules());
    var sets = new WrittenSets(null, query.rules());
    Set<Selector> seen = Sets.newIdentityHashSet();
    List<Selector> roots = Selectors.of(query.allThatIsRead());
    if (query.asWritten()) {
      expansions.addEachSetOnce(roots, sets, seen);
    } else {
      expansions.addAll(roots);
    }
    return expansions.total;
  }

  /** The code by which the hierarchy knows it. */
  static String concept(Selector.Under under, Vocabulary vocabulary, Rules rules) {
    String code = under.code().substring(rules.qualifierOf(under.code()).length());
    return code.startsWith("OMOP:")
        ? vocabulary.synonyms(code).stream().findFirst().orElse(code)
        : code;
  }

  private void addEachSetOnce(List<Selector> selectors, WrittenSets sets, Set<Selector> seen) {
    for (Selector selector : selectors) {
      if (sets.isSet(selector) && !WrittenSets.isItem(selector) && !seen.add(selector)) {
        continue;
      }
      // A store unpacks the sets beside an EXCEPT of events.
      if (sets.isSet(selector) || selector instanceof Selector.Except) {
        addAll(List.of(selector));
      } else if (selector instanceof Selector.AnyOf) {
        addEachSetOnce(Selectors.childrenOf(selector), sets, seen);
      } else {
        // An UNDER that stands alone is a set too. In a list it is copied.
        addEachSetOnce(
            Selectors.childrenOf(selector).stream()
                .filter(child -> !WrittenSets.isItem(child) || seen.add(child))
                .toList(),
            sets,
            seen);
      }
    }
  }

  private void addAll(List<Selector> selectors) {
    for (Selector selector : selectors) {
      if (selector instanceof Selector.Under under) {
        add(under);
      }
      addAll(Selectors.childrenOf(selector));
    }
  }

  private void add(Selector.Under under) {
    String code = concept(under, vocabulary, rules);
    if (under.reach() != Selector.Under.Reach.MAPPED
        && NESTS_BY_PREFIX.matcher(code).matches()
        && !vocabulary.isInHierarchy(code)) {
      throw origins.error(
          under,
          "The vocabulary has no hierarchy for %s, so UNDER would miss the codes below it. Write the prefix %s instead."
              .formatted(Selectors.quote(code), Selectors.quote(under.code() + "*")));
    }
    total += counts.computeIfAbsent(under, _ -> 1 + count(under, Limits.CODES - total));
    if (total > Limits.CODES) {
      throw origins.error(
          under,
          "UNDER brings the query to more than %s codes, which is the limit. Choose a narrower code, or use a prefix."
              .formatted(Limits.grouped(Limits.CODES)));
    }
  }

  /** Or any number over {@code room}. What maps to a set is found only by reading each of it. */
  private int count(Selector.Under under, int room) {
    int below =
        under.reach() == Selector.Under.Reach.MAPPED
            ? 0
            : rules
                .spellings(concept(under, vocabulary, rules))
                .mapToInt(code -> vocabulary.countDescendants(code, room))
                .sum();
    return under.reach() == Selector.Under.Reach.BELOW || below > room
        ? below
        : (int) of(under, vocabulary, rules).count();
  }
}
