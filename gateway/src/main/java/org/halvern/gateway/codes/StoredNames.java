package org.halvern.gateway.codes;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.formats.vocabulary.VocabularyFile;
import org.halvern.formats.vocabulary.VocabularyFile.Concept;
import org.jspecify.annotations.Nullable;

/**
 * What one vocabulary says of the codes that sites store. Every search reads them all, and looking
 * each up again among millions would take most of its time.
 */
final class StoredNames {
  private final @Nullable VocabularyFile vocabulary;
  private final Map<String, Concept> known = new ConcurrentHashMap<>();

  StoredNames(@Nullable VocabularyFile vocabulary) {
    this.vocabulary = vocabulary;
  }

  @Nullable VocabularyFile vocabulary() {
    return vocabulary;
  }

  Concept of(String code) {
    VocabularyFile all = vocabulary;
    return all == null
        ? nameless(code)
        : known.computeIfAbsent(code, _ -> all.find(code).orElseGet(() -> nameless(code)));
  }

  private static Concept nameless(String code) {
    return new Concept(code, "", 0);
  }
}
