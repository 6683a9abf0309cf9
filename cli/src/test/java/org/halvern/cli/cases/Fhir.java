package org.halvern.cli.cases;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;

/** Invented FHIR resources as lines of NDJSON. Their JSON is written with single quotes. */
final class Fhir {
  private Fhir() {}

  static String resource(String type, String id, long version, String more) {
    String meta = version == 0 ? "" : ",'meta':{'versionId':'%d'}".formatted(version);
    return "{'resourceType':'%s','id':'%s'%s%s}".formatted(type, id, meta, more);
  }

  static String patient(String id, long version, String more) {
    return resource("Patient", id, version, ",'gender':'female','birthDate':'1950-05-05'" + more);
  }

  static String link(String type, String other) {
    return "{'type':'%s','other':{'reference':'Patient/%s'}}".formatted(type, other);
  }

  static String mergedInto(String survivor) {
    return ",'link':[" + link("replaced-by", survivor) + "]";
  }

  static String replacing(String merged) {
    return ",'link':[" + link("replaces", merged) + "]";
  }

  static String subject(String patient) {
    return ",'subject':{'reference':'Patient/%s'}".formatted(patient);
  }

  static String loinc(String code) {
    return "'code':{'coding':[{'system':'http://loinc.org','code':'%s'}]}".formatted(code);
  }

  static String result(String code, double value) {
    return loinc(code) + ",'valueQuantity':{'value':%s}".formatted(value);
  }

  static String observation(String id, long version, String patient, String time, String more) {
    String when = ",'effectiveDateTime':'%s',".formatted(time);
    return resource("Observation", id, version, subject(patient) + when + more);
  }

  static String potassium(String id, long version, String patient, double value) {
    return observation(id, version, patient, "2024-03-01T10:00:00Z", result("2823-3", value));
  }

  static String components(List<String> codes) {
    return loinc("85354-9")
        + codes.stream()
            .map(code -> "{" + result(code, Integer.parseInt(code.substring(0, 4))) + "}")
            .collect(Collectors.joining(",", ",'component':[", "]"));
  }

  static String stay(String id, long version, String patient, String start, String end) {
    String more =
        ",'status':'finished','class':{'code':'IMP'},'period':{'start':'%s','end':'%s'}"
            .formatted(start, end);
    return resource("Encounter", id, version, subject(patient) + more);
  }

  static String medication(String id, long version, String code) {
    String coding =
        "{'system':'http://www.nlm.nih.gov/research/umls/rxnorm','code':'%s'}".formatted(code);
    return resource("Medication", id, version, ",'code':{'coding':[" + coding + "]}");
  }

  static String order(String id, long version, String patient, String time, String medication) {
    String more =
        ",'authoredOn':'%s','medicationReference':{'reference':'Medication/%s'}"
            .formatted(time, medication);
    return resource("MedicationRequest", id, version, subject(patient) + more);
  }

  static String deletion(String reference) {
    return "{'resourceType':'Bundle','entry':[{'request':{'method':'DELETE','url':'%s'}}]}"
        .formatted(reference);
  }

  static String lines(List<String> resources) {
    return String.join("\n", resources).replace('\'', '"') + "\n";
  }

  /** That of an export made so many days into 2024. */
  static String manifest(int day, boolean isDelta) {
    return ("{'transactionTime':'%sT00:00:00Z','request':'https://own.example/fhir/$export%s',"
            + "'requiresAccessToken':false,'output':[],'error':[]}")
        .formatted(LocalDate.of(2024, 1, 1).plusDays(day), isDelta ? "?_since=2023-01-01" : "")
        .replace('\'', '"');
  }
}
