package org.halvern.gateway.codes;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.halvern.formats.vocabulary.VocabularyFile;
import org.halvern.formats.vocabulary.VocabularyFile.Concept;
import org.jspecify.annotations.Nullable;

/** Names the codes of a query, and finds what an unknown one was probably meant to be. */
final class CodeLookup {
  private static final CharMatcher LETTER_OR_DIGIT =
      CharMatcher.forPredicate(Character::isLetterOrDigit);

  /**
   * @param known whether a search would find it or, of a prefix, a stored code that it starts
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Entry(String code, String name, boolean known, @Nullable String suggestion) {}

  private final Catalogue catalogue;

  // Only a prefix or an unknown code needs these.
  private final Supplier<NavigableSet<String>> sorted = Suppliers.memoize(this::sortShown);
  private final Supplier<Map<String, String>> byLetters = Suppliers.memoize(this::keyByLetters);

  CodeLookup(Catalogue catalogue) {
    this.catalogue = catalogue;
  }

  Entry of(String code) {
    Optional<String> name = nameOf(code);
    return new Entry(
        code, name.orElse(""), name.isPresent(), name.isPresent() ? null : suggestion(code));
  }

  /** Empty if the code is not known. One that is known may have an empty name. */
  private Optional<String> nameOf(String code) {
    if (code.endsWith("*")) {
      String prefix = code.substring(0, code.length() - 1);
      return Optional.ofNullable(sorted.get().ceiling(prefix))
          .filter(next -> next.startsWith(prefix))
          .map(_ -> inVocabulary(prefix).orElse(""));
    }
    return catalogue.stored().containsKey(code)
        ? catalogue.named(List.of(code)).stream().findAny().map(Concept::name)
        : inVocabulary(code);
  }

  private Optional<String> inVocabulary(String code) {
    VocabularyFile all = catalogue.names().vocabulary();
    return all == null
        ? Optional.empty()
        : Stream.concat(Stream.of(code), all.synonyms(code).stream())
            .flatMap(spelling -> all.find(spelling).stream())
            .map(Concept::name)
            .findFirst();
  }

  private @Nullable String suggestion(String code) {
    String plain = CharMatcher.whitespace().removeFrom(Words.withPlainDashes(code));
    for (String respelt : List.of(plain, plain.toUpperCase(Locale.ROOT))) {
      if (nameOf(respelt).isPresent()) {
        return respelt;
      }
    }
    return code.endsWith("*") ? null : byLetters.get().get(letters(code));
  }

  private NavigableSet<String> sortShown() {
    NavigableSet<String> codes = new TreeSet<>();
    catalogue.named(catalogue.stored().keySet()).forEach(one -> codes.add(one.code()));
    return codes;
  }

  /** Each code is found with its system, and without. */
  private Map<String, String> keyByLetters() {
    Map<String, String> codes = new HashMap<>();
    for (String code : sorted.get()) {
      codes.put(letters(code), code);
      codes.putIfAbsent(letters(code.substring(code.indexOf(':') + 1)), code);
    }
    codes.remove("");
    return codes;
  }

  private static String letters(String code) {
    return Words.lower(LETTER_OR_DIGIT.retainFrom(code));
  }
}
