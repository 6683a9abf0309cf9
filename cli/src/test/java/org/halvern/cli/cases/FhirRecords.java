package org.halvern.cli.cases;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * Wards, intensive care, stays that merges join, Patients with no birth, and shared resources that
 * come late, change or are deleted.
 */
final class FhirRecords extends InventedRecords {
  private static final int SHARED = 2;
  private static final Pattern NEEDED = Pattern.compile("'(Medication|MRN|Substance)/");

  FhirRecords(Random random) {
    super(random);
  }

  @Override
  List<Kind> kinds() {
    return List.of(
        new Kind("Patient", PATIENTS, true),
        new Kind("Patient", PATIENTS, true),
        new Kind("Medication", SHARED, true),
        new Kind("Substance", 1, true),
        new Kind("Location", SHARED, true),
        new Kind("Encounter", VISITS, true),
        new Kind("Encounter", VISITS, true),
        new Kind("Encounter", VISITS, true),
        new Kind("Condition", 12, true),
        new Kind("Observation", 12, true),
        new Kind("DiagnosticReport", PATIENTS, true),
        new Kind("MedicationRequest", 12, true));
  }

  @Override
  List<String> tablesApart() {
    return List.of("Encounter", "Condition", "Observation", "MedicationRequest");
  }

  @Override
  boolean hasVersions() {
    return true;
  }

  @Override
  List<String> ambiguities() {
    return lacksWhatItNames() ? List.of("a Medication", "a Patient") : List.of();
  }

  private boolean lacksWhatItNames() {
    return live()
        .flatMap(
            row ->
                NEEDED.matcher(row.text()).results().map(it -> isThere(row, it.group(1), it.end())))
        .anyMatch(isThere -> !isThere);
  }

  private boolean isThere(Row row, String type, int at) {
    return has(type.replace("MRN", "Patient"), row.text().charAt(at) - '0');
  }

  /** The elements after its id and version. */
  @Override
  String invent(String type, int key) {
    // Now and then a resource is filed under the wrong patient.
    int patient = oneIn(15) ? random.nextInt(PATIENTS) : key % PATIENTS;
    String subject =
        oneIn(10)
            ? ",'subject':{'identifier':{'system':'urn:mrn','value':'MRN/%d'}}".formatted(patient)
            : Fhir.subject(Integer.toString(patient));
    String inVisit = subject + (oneIn(4) ? "" : reference("encounter", "Encounter", visitOf(key)));
    String when = inIso(moment());
    return switch (type) {
      case "Patient" -> patient(key);
      case "Medication" ->
          drug()
              + (oneIn(2) ? "" : ",'ingredient':[{'itemReference':{'reference':'Substance/0'}}]");
      case "Substance" -> drug();
      case "Location" ->
          ",'type':[{'coding':[{'code':'%s'}]}]".formatted(any("ICU", "HU"))
              + (key > 0 && oneIn(2) ? reference("partOf", "Location", 0) : "");
      case "Encounter" -> subject + encounter(key);
      case "Condition" ->
          inVisit + any("", text("onsetDateTime", "2024-03"), text("onsetDateTime", when)) + code();
      case "Observation" ->
          inVisit
              + (oneIn(4) ? "" : text("effectiveDateTime", when))
              + ","
              + Fhir.result(any("3-3", "4-4"), random.nextInt(99));
      case "DiagnosticReport" ->
          subject
              + text("effectiveDateTime", when)
              + ",'result':[{'reference':'Observation/%d'}]".formatted(visitOf(key))
              + code();
      default ->
          inVisit
              + text("authoredOn", when)
              + reference("medicationReference", "Medication", random.nextInt(SHARED));
    };
  }

  /** Only the last is merged, so that merges make no ring. */
  private String patient(int key) {
    String last = Integer.toString(PATIENTS - 1);
    String link = key == PATIENTS - 1 ? Fhir.mergedInto("0") : key == 0 ? Fhir.replacing(last) : "";
    return ",'identifier':[{'system':'urn:mrn','value':'MRN/%d'}]".formatted(key)
        + text("gender", any("female", "male"))
        + any("", "", text("birthDate", "1950-05-05"), text("birthDate", "2024-03-01"))
        + any("", "", ",'deceasedBoolean':true", text("deceasedDateTime", inIso(moment())))
        + (oneIn(3) ? link : "");
  }

  private String encounter(int key) {
    LocalDateTime start = moment();
    boolean isUnderWay = oneIn(7);
    String period = period(start, isUnderWay);
    int whole = visitOf(key);
    String bed =
        ",'location':[{'location':{'reference':'Location/%d'}%s}]"
            .formatted(random.nextInt(SHARED), any("", period(momentAfter(start), isUnderWay)));
    return text("status", isUnderWay ? "in-progress" : oneIn(12) ? "entered-in-error" : "finished")
        + ",'class':{'code':'%s'}".formatted(any("IMP", "IMP", "IMP", "IMP", "EMER", "AMB"))
        + (oneIn(12) ? "" : period)
        + (whole < key && oneIn(2) ? reference("partOf", "Encounter", whole) : "")
        + (oneIn(2) ? "" : bed)
        + (oneIn(2) ? "" : ",'type':[{'coding':[{'system':'http://snomed.info/sct','code':'9'}]}]")
        + (oneIn(3) ? "" : reference("serviceProvider", "Organization", random.nextInt(3)));
  }

  private String period(LocalDateTime start, boolean isOpen) {
    return ",'period':{'start':'%s'%s}"
        .formatted(inIso(start), isOpen ? "" : text("end", inIso(momentAfter(start))));
  }

  private String drug() {
    return ",'code':{'coding':[{'system':'http://www.nlm.nih.gov/research/umls/rxnorm','code':'%d'}]}"
        .formatted(100 + random.nextInt(9));
  }

  private String code() {
    return "," + Fhir.loinc(any("1-1", "2-2"));
  }

  private static String text(String element, String text) {
    return ",'%s':'%s'".formatted(element, text);
  }

  private static String reference(String element, String type, int key) {
    return ",'%s':{'reference':'%s/%d'}".formatted(element, type, key);
  }

  @Override
  void write(Path folder, List<String> types, List<Row> some, boolean isDelta) throws IOException {
    Files.writeString(folder.resolve("manifest.json"), Fhir.manifest(day(), isDelta));
    for (String type : types) {
      List<String> lines =
          some.stream().filter(row -> row.table().equals(type)).map(FhirRecords::lineOf).toList();
      Files.writeString(folder.resolve(type + ".ndjson"), lines.isEmpty() ? "" : Fhir.lines(lines));
    }
  }

  private static String lineOf(Row row) {
    return row.isDeleted()
        ? Fhir.deletion(row.table() + "/" + row.key())
        : Fhir.resource(row.table(), Integer.toString(row.key()), row.changedOn(), row.text());
  }
}
