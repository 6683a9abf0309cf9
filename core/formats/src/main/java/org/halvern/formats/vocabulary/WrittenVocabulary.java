package org.halvern.formats.vocabulary;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.halvern.model.CodeSet;
import org.halvern.model.HeapShare;
import org.halvern.model.Vocabulary;

/** See {@link Vocabulary#asWritten}. */
final class WrittenVocabulary implements Vocabulary {
  private static final long MOST_REMEMBERED_BYTES = HeapShare.REMEMBERED_CONCEPTS.bytes();
  private static final int BYTES_PER_ENTRY = 500;

  private final VocabularyFile file;

  /** Soft, since no query's budget counts them. */
  private final Cache<Record, CodeSet> sets =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_REMEMBERED_BYTES)
          .weigher(
              (Record question, CodeSet set) ->
                  Ints.saturatedCast(
                      BYTES_PER_ENTRY + question.toString().length() + set.heapBytes()))
          .softValues()
          .build();

  WrittenVocabulary(VocabularyFile file) {
    this.file = file;
  }

  @Override
  public List<String> descendants(String code) {
    return below(code).map(record -> record.code).toList();
  }

  private Stream<CodeRecord> below(String code) {
    return file.linked(code, Relation.DESCENDANT)
        .mapToObj(file.inOrder())
        .filter(record -> record.isListed() && (record.flags & CodeRecord.WITHDRAWN) == 0);
  }

  @Override
  public CodeSet descendantsWithSynonyms(String code) {
    var codes = new CodeSet.Builder();
    below(code)
        .forEach(
            record -> {
              codes.add(record.code);
              if (record.code.startsWith(CodeSet.ID_STEM)) {
                synonyms(record.code).forEach(codes::add);
              } else {
                record.conceptIds.forEach(codes::addConcept);
              }
            });
    return codes.build();
  }

  @Override
  public CodeSet remembered(Record question, Supplier<CodeSet> answer) {
    CodeSet set = sets.getIfPresent(question);
    if (set == null) {
      set = answer.get();
      sets.put(question, set);
    }
    return set;
  }

  /** With the withdrawn ones, which it would take a read of each to tell. */
  @Override
  public int countDescendants(String code, int limit) {
    return file.find(code).map(VocabularyFile.Concept::descendants).orElse(0);
  }

  /** What concept_ancestor leaves out has no descendants. */
  @Override
  public boolean isInHierarchy(String code) {
    return true;
  }

  @Override
  public List<String> mappedTo(String code) {
    return file.mappedTo(code);
  }

  @Override
  public List<String> synonyms(String code) {
    return file.synonyms(code);
  }

  @Override
  public Optional<String> codeOf(long conceptId) {
    return file.codeOf(conceptId);
  }
}
