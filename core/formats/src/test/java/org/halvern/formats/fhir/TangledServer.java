package org.halvern.formats.fhir;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * An invented server whose resources name each other in every way that the importer follows, also
 * across patients, and before or after the other exists. Its JSON has single quotes.
 */
final class TangledServer {
  private static final int OF_EACH = 8;
  private static final List<String> TYPES =
      List.of(
          "Patient",
          "Patient",
          "Encounter",
          "Encounter",
          "Condition",
          "Observation",
          "Observation",
          "DiagnosticReport",
          "MedicationRequest",
          "Medication",
          "Substance",
          "Location",
          "Organization",
          "Device",
          "CarePlan");

  private final Random random;
  private final String patients;
  private final boolean mergesOften;
  private final Map<String, String> live = new TreeMap<>();
  private final Map<String, String> changed = new TreeMap<>();
  private int version = 1;
  private int codes;

  TangledServer(Random random) {
    this(random, "n", false);
  }

  /**
   * @param patients how their ids start. Those of other types start with n
   * @param mergesOften also makes them fewer, and lets reports contain results
   */
  TangledServer(Random random, String patients, boolean mergesOften) {
    this.random = random;
    this.patients = patients;
    this.mergesOften = mergesOften;
  }

  /** By type and id. No delta tells of changes to this. */
  Map<String, String> live() {
    return live;
  }

  /** The next delta has this resource, though it has not changed. */
  void sendAgain(String key) {
    changed.put(key, live.get(key));
  }

  void change(int times) {
    for (int left = times; left > 0; left--) {
      String type =
          mergesOften && random.nextInt(5) == 0
              ? "Patient"
              : TYPES.get(random.nextInt(TYPES.size()));
      String id = idOf(type);
      String key = type + "/" + id;
      if (random.nextInt(5) == 0) {
        live.remove(key);
        changed.put(
            key,
            "{'resourceType':'Bundle','entry':[{'request':{'method':'DELETE','url':'%s'}}]}"
                .formatted(key));
      } else {
        live.put(
            key,
            "{'resourceType':'%s','id':'%s','meta':{'versionId':'%d','lastUpdated':'%sT00:00:00Z'}%s}"
                .formatted(
                    type, id, ++version, LocalDate.of(2022, 1, 1).plusDays(version), bodyOf(type)));
        changed.put(key, live.get(key));
      }
    }
  }

  String whole() {
    return lines(live);
  }

  /** What has changed since this was last called. */
  String delta() {
    String lines = lines(changed);
    changed.clear();
    return lines;
  }

  private String lines(Map<String, String> resources) {
    List<String> lines = new ArrayList<>(resources.values());
    // An export with no resource is refused.
    lines.add("{'resourceType':'Practitioner','id':'doctor'}");
    Collections.shuffle(lines, random);
    return String.join("\n", lines).replace('\'', '"') + "\n";
  }

  private String bodyOf(String type) {
    return switch (type) {
      case "Patient" ->
          identifier(type)
              + maybe(() -> ",'birthDate':'195%d-01-01'".formatted(random.nextInt(3)))
              + any("", "", ",'deceasedBoolean':true", ",'deceasedDateTime':'2021-03-04'")
              + ",'gender':'female'"
              + (mergesOften ? maybe(this::link) : rarely(this::link));
      case "Encounter" ->
          subject()
              + identifier(type)
              + ",'class':{'code':'%s'}".formatted(any("IMP", "IMP", "AMB"))
              + ",'period':{'start':'%s','end':'%s'}".formatted(time(), time())
              + rarely(() -> ",'partOf':" + to("Encounter"))
              + maybe(() -> ",'location':[{'location':" + to("Location") + "}]")
              + maybe(() -> ",'serviceProvider':" + to("Organization"))
              + maybe(() -> ",'diagnosis':[{'condition':" + to("Condition") + "}]");
      case "Condition" ->
          subject()
              + code()
              + maybe(() -> ",'encounter':" + to("Encounter"))
              + any("", ",'onsetAge':{'value':40,'code':'a'}", ",'onsetDateTime':'" + time() + "'");
      case "Observation" ->
          result()
              + (mergesOften ? rarely(() -> ",'performer':[" + to("Patient") + "]") : "")
              + rarely(() -> ",'focus':[" + to("Patient") + "]")
              + rarely(() -> ",'status':'entered-in-error'");
      case "DiagnosticReport" ->
          (random.nextInt(5) == 0 ? "" : subject())
              + code()
              + ",'%s':'%s'".formatted(any("issued", "effectiveDateTime"), time())
              + ",'result':[%s,%s]".formatted(to("Observation"), to("Observation"))
              + (mergesOften ? rarely(this::contained) : "");
      case "MedicationRequest" ->
          subject()
              + ",'authoredOn':'%s','medicationReference':%s".formatted(time(), to("Medication"));
      case "Medication" ->
          identifier(type)
              + code()
              + maybe(
                  () ->
                      ",'ingredient':[{'itemReference':%s}]".formatted(to(any(type, "Substance"))));
      case "Substance" -> identifier(type) + code();
      case "Location" ->
          identifier(type)
              + ",'type':[{'coding':[{'code':'%s'}]}]".formatted(any("ICU", "WARD"))
              + maybe(() -> ",'partOf':" + to("Location"));
      case "CarePlan" -> maybe(this::subject) + maybe(this::contained);
      case "Device" -> identifier(type) + (mergesOften ? ",'patient':" + to("Patient") : "");
      default -> identifier(type);
    };
  }

  private String link() {
    return ",'link':[{'type':'%s','other':%s}]"
        .formatted(any("replaces", "replaced-by", "seealso"), to("Patient"));
  }

  private String contained() {
    return ",'contained':[{'resourceType':'Observation','id':'in'" + result() + "}]";
  }

  private String result() {
    return subject()
        + code()
        + maybe(() -> ",'effectiveDateTime':'" + time() + "'")
        + maybe(() -> ",'encounter':" + to("Encounter"));
  }

  private String subject() {
    return ",'subject':"
        + (random.nextInt(10) == 0 ? "{'reference':'" + idOf("Patient") + "'}" : to("Patient"));
  }

  private String to(String type) {
    return switch (random.nextInt(8)) {
      case 0 -> "{'identifier':{'system':'s','value':'%s'}}".formatted(idOf(type));
      case 1 -> "{'reference':'%s?identifier=s|%s'}".formatted(type, idOf(type));
      default -> "{'reference':'%s/%s'}".formatted(type, idOf(type));
    };
  }

  /** Two may have the same. */
  private String identifier(String type) {
    return ",'identifier':[{'system':'s','value':'%s'}]".formatted(idOf(type));
  }

  /** There are more patients than others, so that a delta leaves most alone. */
  String idOf(String type) {
    return type.equals("Patient")
        ? patients + random.nextInt(mergesOften ? OF_EACH : 2 * OF_EACH)
        : "n" + random.nextInt(OF_EACH);
  }

  private String code() {
    return ",'code':{'coding':[{'system':'http://snomed.info/sct','code':'%d'}]}"
        .formatted(mergesOften ? 1_000_000 + ++codes : 1 + random.nextInt(1000));
  }

  private String time() {
    return "2021-03-0" + (1 + random.nextInt(6)) + any("", "T02:00:00+10:00", "T22:00:00Z");
  }

  private String maybe(Supplier<String> text) {
    return random.nextBoolean() ? text.get() : "";
  }

  private String rarely(Supplier<String> text) {
    return random.nextInt(4) == 0 ? text.get() : "";
  }

  private String any(String... texts) {
    return texts[random.nextInt(texts.length)];
  }
}
