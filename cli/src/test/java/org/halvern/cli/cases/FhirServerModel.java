package org.halvern.cli.cases;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;

/** An invented FHIR server, whose records are changed, merged, unmerged, deleted and restored. */
final class FhirServerModel {
  private static final int PATIENTS = 6;
  private static final String DAY = "2021-03-01";
  private static final List<String> COMPONENTS = List.of("8867-4", "8480-6", "8462-4");

  /** A resource's newest version. Its text is made from its number. */
  private static final class Stored {
    long version;
    int changedOn;
    boolean isDeleted;
    LongFunction<String> text = _ -> "";
  }

  private final Random random;
  private final long versionStep;
  private final Map<String, Stored> resources = new TreeMap<>();
  private final Map<String, String> deaths = new HashMap<>();

  /** By the Patient that has them and the merged record, the elements of {@code link}. */
  private final Table<String, String, String> links = TreeBasedTable.create();

  private int day;

  FhirServerModel(Random random) {
    this.random = random;
    versionStep = random.nextBoolean() ? 1 : 10_007;
    putDrug();
    for (int number = 0; number < PATIENTS; number++) {
      putPatient("p" + number);
      putResult(number);
      // Nobody's history is ever empty, which would leave a death with no date to its record.
      String id = "a" + number;
      String patient = "p" + number;
      put(
          "Observation/" + id,
          v -> Fhir.observation(id, v, patient, "2021-03-02T08:00:00Z", Fhir.loinc("1-1")));
    }
  }

  int day() {
    return day;
  }

  void passDay() {
    day++;
    for (int left = 1 + random.nextInt(5); left > 0; left--) {
      int number = random.nextInt(3 * PATIENTS);
      // The first records only ever survive, so that no merges make a ring.
      String patient = "p" + number % PATIENTS;
      switch (random.nextInt(14)) {
        case 0, 1 -> putResult(number);
        case 2 ->
            put(
                "MedicationRequest/o" + number,
                v -> Fhir.order("o" + number, v, patient, timeOf(100 + number), "m"));
        case 3 -> putDrug();
        case 4, 5 -> toggle("Observation/r" + number);
        case 6 -> {
          deaths.merge(patient, ",'deceasedDateTime':'" + DAY + "'", (_, _) -> null);
          putPatient(patient);
        }
        case 7 -> {
          deaths.merge(patient, ",'deceasedBoolean':true", (_, _) -> null);
          putPatient(patient);
        }
        case 8, 9 -> putStay(number % PATIENTS);
        case 10 -> putDiagnosis(number);
        case 11 -> toggle("Encounter/v" + number % PATIENTS);
        default -> toggleMerge("p" + (2 + number % (PATIENTS - 2)));
      }
    }
  }

  /** All resources. */
  String whole() {
    return export(-1, false, false);
  }

  /** The changes, and all Patient and Medication resources. */
  String deltaSince(int since) {
    return export(since, true, true);
  }

  /** Only the changes, as a server's {@code _since} gives them. */
  String changesSince(int since) {
    return export(since, true, false);
  }

  private String export(int since, boolean isDelta, boolean hasShared) {
    boolean drugChanged = Objects.requireNonNull(resources.get("Medication/m")).changedOn > since;
    List<String> lines = new ArrayList<>();
    resources.forEach(
        (key, stored) -> {
          boolean isSentAlong =
              key.matches("(Patient|Medication)/.*")
                  || (drugChanged && key.startsWith("Medication"));
          if (!stored.isDeleted && (stored.changedOn > since || (hasShared && isSentAlong))) {
            lines.add(stored.text.apply(stored.version));
          } else if (isDelta && stored.changedOn > since) {
            lines.add(Fhir.deletion(key));
          }
        });
    return Fhir.lines(lines);
  }

  /** Either record has the link, or both do. */
  private void toggleMerge(String patient) {
    Set<String> holders = new TreeSet<>(links.column(patient).keySet());
    if (holders.isEmpty()) {
      String survivor = "p" + random.nextInt(2);
      int sides = hasResource(patient) ? random.nextInt(3) : 0;
      if (sides < 2) {
        links.put(survivor, patient, Fhir.link("replaces", patient));
      }
      if (sides > 0) {
        links.put(patient, patient, Fhir.link("replaced-by", survivor));
      }
      holders.addAll(links.column(patient).keySet());
    } else {
      holders.forEach(holder -> links.remove(holder, patient));
    }
    holders.forEach(this::putPatient);
  }

  /** The last patient is only ever referred to. */
  private static boolean hasResource(String patient) {
    return !patient.equals("p" + (PATIENTS - 1));
  }

  private void putPatient(String id) {
    if (!hasResource(id)) {
      return;
    }
    String more =
        deaths.getOrDefault(id, ",'deceasedBoolean':false")
            + (links.containsRow(id) ? ",'link':" + links.row(id).values() : "");
    put("Patient/" + id, version -> Fhir.patient(id, version, more));
  }

  private void putDrug() {
    String code = Integer.toString(11_000 + day);
    put("Medication/m", version -> Fhir.medication("m", version, code));
  }

  private void putResult(int number) {
    String parts = Fhir.components(COMPONENTS.stream().filter(_ -> random.nextBoolean()).toList());
    String id = "r" + number;
    put(
        "Observation/" + id,
        v -> Fhir.observation(id, v, "p" + number % PATIENTS, timeOf(number), parts));
  }

  /** Each patient's is in a week of its own, so that a merge joins none. */
  private void putStay(int patient) {
    String end =
        admissionOf(patient).plusDays(1 + random.nextInt(4))
            + (random.nextBoolean() ? "" : "T10:00:00Z");
    put(
        "Encounter/v" + patient,
        v -> Fhir.stay("v" + patient, v, "p" + patient, admissionOf(patient) + "T14:30:00Z", end));
  }

  private void putDiagnosis(int number) {
    int patient = number % PATIENTS;
    String more =
        Fhir.subject("p" + patient)
            + ",'encounter':{'reference':'Encounter/v%d'},'onsetDateTime':'%s',%s"
                .formatted(patient, admissionOf(patient), Fhir.loinc("2-" + number));
    put("Condition/c" + number, v -> Fhir.resource("Condition", "c" + number, v, more));
  }

  private static LocalDate admissionOf(int patient) {
    return LocalDate.parse(DAY).plusWeeks(1 + patient);
  }

  /** Each resource has a time of its own, by which its events are known. */
  private static String timeOf(int number) {
    return Instant.parse(DAY + "T08:00:00Z").plusSeconds(60L * number).toString();
  }

  private void toggle(String key) {
    Stored stored = resources.get(key);
    if (stored != null) {
      boolean wasDeleted = stored.isDeleted;
      put(key, stored.text);
      stored.isDeleted = !wasDeleted;
    }
  }

  private void put(String key, LongFunction<String> text) {
    Stored stored = resources.computeIfAbsent(key, _ -> new Stored());
    stored.version += versionStep;
    stored.changedOn = day;
    stored.isDeleted = false;
    stored.text = text;
  }
}
