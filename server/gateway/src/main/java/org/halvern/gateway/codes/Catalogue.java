package org.halvern.gateway.codes;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.formats.vocabulary.VocabularyFile.Concept;
import org.halvern.gateway.privacy.Disclosure;
import org.halvern.gateway.privacy.Tally;

/**
 * The codes of the sites and of the vocabulary, as one token may see them.
 *
 * @param stored if counts are blurred, only the common ones and their common units, so that nothing
 *     tells a rare code from one that nobody has
 */
record Catalogue(Map<String, StoredCode> stored, StoredNames names, Disclosure disclosure) {
  /** A row of a search's result. Its counts are as {@link Disclosure} gives them. */
  record Hit(
      String code,
      String name,
      Set<String> units,
      Object patients,
      Object events,
      int descendants) {
    /** Hidden counts rank alike, or their order would tell them apart. */
    long rank() {
      return patients instanceof Long shown ? shown : 1;
    }
  }

  /** Of stored codes. */
  List<Concept> named(Collection<String> codes) {
    return codes.stream()
        .map(code -> names.find(code).orElseGet(() -> new Concept(code, "", 0)))
        .toList();
  }

  Hit hit(Concept concept) {
    StoredCode usage = usageOf(concept.code());
    Object patients = count(concept, "patients", usage.patients());
    return new Hit(
        concept.code(),
        concept.name(),
        new TreeSet<>(usage.units().keySet()),
        patients,
        patients instanceof Long ? count(concept, "events", usage.events()) : "withheld",
        concept.descendants());
  }

  /** Totals list no patients, so the code alone fixes the noise. */
  private Object count(Concept concept, String kind, long count) {
    long code = 31L * concept.code().hashCode() + kind.hashCode();
    return disclosure.count(new Tally(count, code, code));
  }

  private StoredCode usageOf(String code) {
    return stored.getOrDefault(code, StoredCode.NOWHERE);
  }
}
