package org.halvern.formats.fhir;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.halvern.formats.source.LoadOrder.Mode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random merges, erasures, deltas and replacements, against a reference that reads no FHIR. */
class MergeModelTest {
  private static final int RECORDS = 8;

  @TempDir Path folder;
  private final Map<String, String> mergedInto = new TreeMap<>();
  private final Map<String, String> recordOfCode = new TreeMap<>();
  private final Set<String> erased = new TreeSet<>();

  /** The resources that an erasure took, and that no export has had since. */
  private final Set<String> lost = new TreeSet<>();

  private final Map<String, String> resources = new TreeMap<>();
  private final Set<String> changed = new TreeSet<>();
  private int version;

  @ParameterizedTest
  @ValueSource(ints = 50369)
  @MethodSource("org.halvern.formats.fhir.ErasureModelTest#seeds")
  void aResourceCountsForTheLastRecordUnlessItPassesAnErasedOne(int seed) throws IOException {
    var random = new Random(seed * 7919L);
    var source = new LoadedSource(folder);
    for (int number = 0; number < RECORDS; number++) {
      putPatient("person-" + number, "");
    }
    for (int day = 0; day < 12; day++) {
      for (int left = 1 + random.nextInt(4); left > 0; left--) {
        change(random);
      }
      Mode mode = random.nextInt(5) == 0 ? Mode.REPLACE : Mode.UNSAID;
      if (mode == Mode.REPLACE || random.nextInt(8) == 0) {
        changed.addAll(resources.keySet());
      }
      String[] export = changed.stream().map(resources::get).toArray(String[]::new);
      String story = "day %d, %s erased, merges %s".formatted(day, erased, mergedInto);
      List<String> stops = source.load(mode, export);
      lost.removeAll(changed);
      if (!stops.isEmpty()) {
        assertThat(stops).as(story).singleElement().asString().contains("needs a Patient");
        sendLostPatients(source);
      }
      changed.clear();
      assertThat(source.events())
          .as(story)
          .filteredOn(event -> event.code().startsWith("SNOMED:"))
          .map(event -> event.patient() + " " + event.code())
          .containsExactlyInAnyOrderElementsOf(expected());

      if (random.nextInt(4) == 0) {
        erased.add(anyRecord(random));
      }
      assertThat(erased).as(story).noneMatch(source.erase(erased).keptText()::contains);
      resources.keySet().stream().filter(this::isErased).forEach(lost::add);
    }
  }

  /** An age needs the birth of a record that has been parted from an erased one. */
  private void sendLostPatients(LoadedSource source) throws IOException {
    List<String> parted =
        lost.stream().filter(id -> !recordOfCode.containsKey(id) && !isErased(id)).toList();
    assertThat(parted).isNotEmpty();
    assertThat(source.load(Mode.UNSAID, parted.stream().map(resources::get).toArray(String[]::new)))
        .isEmpty();
    parted.forEach(lost::remove);
  }

  private List<String> expected() {
    return recordOfCode.entrySet().stream()
        .filter(row -> !lost.contains(row.getKey()) && !isErased(row.getKey()))
        .map(row -> chainFrom(row.getValue()).getLast() + " SNOMED:" + row.getKey())
        .toList();
  }

  private boolean isErased(String id) {
    return !Collections.disjoint(chainFrom(recordOfCode.getOrDefault(id, id)), erased);
  }

  /** A circle ends at its least id. */
  private List<String> chainFrom(String record) {
    List<String> chain = new ArrayList<>();
    String next = record;
    for (; next != null && !chain.contains(next); next = mergedInto.get(next)) {
      chain.add(next);
    }
    if (next != null) {
      chain.add(Collections.min(chain.subList(chain.indexOf(next), chain.size())));
    }
    return chain;
  }

  private void change(Random random) {
    String record = anyRecord(random);
    String other = anyRecord(random);
    if (random.nextInt(3) > 0) {
      String code = Integer.toString(1000 + random.nextInt(20));
      recordOfCode.put(code, record);
      put(
          "Condition",
          code,
          "'subject':%s,'code':{'coding':[{'system':'http://snomed.info/sct','code':'%s'}]},%s"
              .formatted(
                  referenceTo(record, random),
                  code,
                  random.nextBoolean()
                      ? "'onsetDateTime':'2020-01-01'"
                      : "'onsetAge':{'value':50,'code':'a'}"));
    } else if (record.equals(other) || random.nextInt(3) == 0) {
      mergedInto.remove(record);
      putPatient(record, "");
    } else {
      mergedInto.put(record, other);
      putPatient(record, "{'type':'replaced-by','other':%s}".formatted(referenceTo(other, random)));
    }
  }

  private void putPatient(String id, String link) {
    put(
        "Patient",
        id,
        "'birthDate':'1950-01-01','identifier':[{'system':'s','value':'%s'}],'link':[%s]"
            .formatted(id, link));
  }

  private void put(String type, String id, String elements) {
    changed.add(id);
    resources.put(
        id,
        "{'resourceType':'%s','id':'%s','meta':{'versionId':'%d'},%s}"
            .formatted(type, id, ++version, elements));
  }

  private static String referenceTo(String record, Random random) {
    return random.nextBoolean()
        ? "{'reference':'Patient/%s'}".formatted(record)
        : "{'identifier':{'system':'s','value':'%s'}}".formatted(record);
  }

  private static String anyRecord(Random random) {
    return "person-" + random.nextInt(RECORDS);
  }
}
