package org.halvern.gateway.codes;

import static java.util.function.Predicate.not;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.vocabulary.VocabularyFile;
import org.halvern.formats.vocabulary.VocabularyFile.Concept;
import org.halvern.gateway.privacy.Disclosure;
import org.halvern.gateway.privacy.Tally;
import org.halvern.node.work.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The codes of the sites and of the vocabulary, as one token may see them. If counts are blurred,
 * only the common codes and their common units count as stored, so that nothing tells a rare code
 * from one that nobody has.
 */
final class Catalogue {
  /** A row of a search's result. Its counts are as {@link Disclosure} gives them. */
  record Hit(
      String code,
      String name,
      Set<String> units,
      Object patients,
      Object events,
      int descendants,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int mapped) {}

  private static final String WITHHELD = "withheld";

  final @Nullable VocabularyFile vocabulary;
  private final CodeTable table;
  private final SearchTexts texts;
  private final Disclosure disclosure;
  private final BitSet shown;

  Catalogue(NetworkCodes codes, @Nullable VocabularyFile vocabulary, Disclosure disclosure) {
    this.vocabulary = vocabulary;
    this.disclosure = disclosure;
    table = codes.table;
    texts = codes.textsIn(vocabulary);
    shown = disclosure.blurs() ? codes.common(disclosure.threshold()) : new BitSet();
    if (!disclosure.blurs()) {
      shown.set(0, table.codes.size());
    }
  }

  /** The best of each slice of the stored codes, in a list that many threads may add to. */
  <T> List<T> inEachSlice(Scheduler.Job job, Function<Stream<SearchTexts.Entry>, List<T>> best) {
    List<T> found = Collections.synchronizedList(new ArrayList<>());
    job.run(texts.sliceCount(), slice -> found.addAll(best.apply(texts.entries(slice, shown))));
    return found;
  }

  String codeOf(SearchTexts.Entry entry) {
    return table.codes.get(entry.place());
  }

  /** In order, from the first that is not below this text. */
  Stream<String> storedFrom(String least) {
    int found = table.codes.search(least);
    return IntStream.iterate(
            shown.nextSetBit(found < 0 ? ~found : found),
            place -> place >= 0,
            place -> shown.nextSetBit(place + 1))
        .mapToObj(table.codes::get);
  }

  /** Negative unless the code counts as stored. */
  int placeOf(String code) {
    int place = table.codes.search(code);
    return place >= 0 && shown.get(place) ? place : -1;
  }

  /** One that the vocabulary lacks has an empty name. */
  Concept concept(String code) {
    return Optional.ofNullable(vocabulary)
        .flatMap(all -> all.find(code))
        .orElseGet(() -> new Concept(code, "", 0));
  }

  /**
   * Its patients as they are shown. Hidden counts rank alike, or their order would tell them apart.
   */
  long rank(String code, int place) {
    return count(code, "patients", usageAt(place).patients()) instanceof Long count ? count : 1;
  }

  Hit hit(String code) {
    Concept concept = concept(code);
    int place = placeOf(code);
    StoredCode usage = usageAt(place);
    if (disclosure.blurs()) {
      usage = usage.withUnitsOf(disclosure.threshold().of(code));
    }
    // A code that is rare at every site may have any number of patients in all.
    Object patients =
        place < 0 && disclosure.blurs() ? WITHHELD : count(code, "patients", usage.patients());
    return new Hit(
        code,
        concept.name(),
        new TreeSet<>(usage.units().keySet()),
        patients,
        patients instanceof Long ? count(code, "events", usage.events()) : WITHHELD,
        concept.descendants(),
        vocabulary == null
            ? 0
            : (int) vocabulary.mappedTo(code).stream().filter(not(code::equals)).count());
  }

  /** Totals list no patients, so the code alone fixes the noise. */
  private Object count(String code, String kind, long count) {
    long hash = 31L * code.hashCode() + kind.hashCode();
    return disclosure.count(new Tally(count, hash, hash));
  }

  private StoredCode usageAt(int place) {
    return place < 0 ? StoredCode.NOWHERE : table.usage(place);
  }
}
