package org.halvern.model;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** One version of the network's hierarchy of codes, which gives {@code UNDER} its meaning. */
@FunctionalInterface
public interface Vocabulary {
  /** The codes below this one at any depth, with or without itself; none if it is unknown. */
  Collection<String> descendants(String code);

  /** The {@link #descendants}, and the {@link #synonyms} of each. */
  default CodeSet descendantsWithSynonyms(String code) {
    var codes = new CodeSet.Builder();
    for (String each : descendants(code)) {
      codes.add(each);
      synonyms(each).forEach(codes::add);
    }
    return codes.build();
  }

  /** What was worked out of this vocabulary for an equal question, if it is still kept. */
  default CodeSet remembered(Record question, Supplier<CodeSet> answer) {
    return answer.get();
  }

  /** How many descendants that is, or any number over {@code limit}. It builds none of them. */
  default int countDescendants(String code, int limit) {
    return descendants(code).size();
  }

  /** The codes that map to this one, which may be itself. */
  default Collection<String> mappedTo(String code) {
    return List.of();
  }

  /** The code of an OMOP concept, if it is listed. */
  default Optional<String> codeOf(long conceptId) {
    return Optional.empty();
  }

  /**
   * The other codes of the same concept. A site whose {@code concept} table lacked it stores it as
   * {@code OMOP:id}.
   */
  default List<String> synonyms(String code) {
    return List.of();
  }

  /** By code, the concepts that have it besides its owner, each as {@code OMOP:id}. */
  default ImmutableSetMultimap<String, String> laterUsers() {
    return ImmutableSetMultimap.of();
  }

  /** As OHDSI's tools read it: descendants are the listed ones that are not withdrawn, no more. */
  default Vocabulary asWritten() {
    return this;
  }

  /** Whether it says what lies above or below the code, if only that nothing does. */
  default boolean isInHierarchy(String code) {
    return !descendants(code).isEmpty();
  }
}
