package org.halvern.formats.fhir;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.halvern.formats.Imported;
import org.halvern.formats.source.LoadOrder.Mode;
import org.halvern.formats.source.StandIn;
import org.halvern.model.Event;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random loads, merges, unmerges and erasures. After each load the events must be those of a first
 * load that knows of no erasure, without the erased patients'.
 */
class ErasureModelTest {
  /** With this, the date of an undated death never depends on whether a source has history. */
  private static final String ANCHOR =
      "{'resourceType':'Condition','id':'anchor','subject':{'reference':'Patient/anchor'}}";

  @TempDir Path folder;
  private final Set<String> erased = new TreeSet<>();

  static IntStream seeds() {
    int first = Integer.getInteger("firstSeed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void deltasGiveAFirstLoadWithoutTheErased(int seed) throws IOException {
    var random = new Random(seed * 7919L);
    // Where other types have the same ids, no pseudonym can be searched for.
    boolean areIdsApart = seed % 4 != 0;
    var server = new TangledServer(random, areIdsApart ? "person-" : "n", true);
    var source = new LoadedSource(folder);
    server.change(20 + random.nextInt(60));
    for (int day = 0; day < 10; day++) {
      String delta = server.delta();
      boolean isWhole = random.nextInt(5) == 0;
      Mode mode = isWhole && random.nextBoolean() ? Mode.REPLACE : Mode.UNSAID;
      source.load(mode, ANCHOR, isWhole ? delta + server.whole() : delta);
      String story =
          "day %d, %s erased, after%n%s%nof%n%s".formatted(day, erased, delta, server.whole());
      LoadedSource informed = firstLoad(server, new LoadedSource(folder).erase(erased));
      requireSame(source.events(), informed.events(), story);

      if (random.nextInt(3) == 0) {
        erased.add(server.idOf("Patient"));
        informed = firstLoad(server, new LoadedSource(folder).erase(erased));
      }
      source.erase(erased);
      story += "and then erasing " + erased;
      LoadedSource plain = firstLoad(server, new LoadedSource(folder));
      String kept = source.keptText();
      for (Event event : plain.events()) {
        if (erased.contains(event.patient())
            && event.code().startsWith("SNOMED:")
            && !isOfDrug(event)) {
          assertThat(kept).as(story).doesNotContain('"' + event.code().substring(7) + '"');
        }
      }
      if (areIdsApart) {
        assertThat(erased).as(story + "%n" + kept.replace('%', ' ')).noneMatch(kept::contains);
      }
      // These lose what an erased record gave them, which MergeModelTest checks.
      List<String> heirs =
          erased.stream().map(id -> plain.successors().getOrDefault(id, id)).toList();
      requireSame(without(heirs, informed), without(heirs, plain), story);
      loseWhatWasErased(server, source.keptCopies());
      requireSame(
          firstLoad(server, new LoadedSource(folder).erase(erased)).events(),
          informed.events(),
          story);
      assertThat(source.erase(erased).keptText().lines().sorted().toList())
          .as("a second purge")
          .isEqualTo(kept.lines().sorted().toList());
      server.change(1 + random.nextInt(6));
    }
  }

  private static LoadedSource firstLoad(TangledServer server, LoadedSource empty)
      throws IOException {
    empty.load(Mode.UNSAID, ANCHOR, server.whole());
    return empty;
  }

  /** Its code is a Medication's, which others may use. */
  private static boolean isOfDrug(Event event) {
    return "MedicationRequest".equals(event.details().tags().get("table"));
  }

  private static List<Event> without(List<String> patients, LoadedSource source) {
    return source.events().stream().filter(event -> !patients.contains(event.patient())).toList();
  }

  /**
   * No delta can bring back what an erasure took, so the server loses it too, or sends it again.
   */
  private void loseWhatWasErased(TangledServer server, Map<String, KeptCopy> kept) {
    for (String key : List.copyOf(server.live().keySet())) {
      boolean isPatient = key.startsWith("Patient/");
      String id = key.substring(key.indexOf('/') + 1);
      KeptCopy copy =
          kept.get(isPatient && erased.contains(id) ? "Patient/" + StandIn.of(id) : key);
      boolean isCut = copy != null && copy.resource().findValue(Remains.MARK) != null;
      if (isPatient) {
        assertThat(copy).as(key).isNotNull();
        server.live().compute(key, (_, json) -> isCut ? withoutPerson(json) : json);
      } else if (copy == null) {
        server.live().remove(key);
      } else if (isCut) {
        server.sendAgain(key);
      }
    }
  }

  /** It still has its links and identifiers, but gives no event. */
  private static String withoutPerson(String patient) {
    return patient
        .replaceAll(",'(deceased\\w+|implicitRules)':('[^']*'|true)", "")
        .replace(",'gender'", ",'implicitRules':'void','gender'");
  }

  private static void requireSame(List<Event> actual, List<Event> expected, String story) {
    assertThat(Sets.symmetricDifference(new HashSet<>(actual), new HashSet<>(expected)))
        .as(story)
        .map(event -> (actual.contains(event) ? "surplus " : "missing ") + Imported.shown(event))
        .isEmpty();
    assertThat(actual).doesNotHaveDuplicates();
  }
}
