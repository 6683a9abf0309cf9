package org.halvern.cli.cases;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.NullMarked;

/** The forms in which a {@link HiddenWorld} is loaded, and the events that the manual promises. */
@NullMarked
enum ExtractFormat {
  FHIR,
  OMOP,
  EVENTS,
  EVENTS_WITH_IDS;

  /** Only {@code --visits} makes a stay of it. */
  static final int OWN_KIND_OF_VISIT = 581385;

  boolean isEventFile() {
    return this == EVENTS || this == EVENTS_WITH_IDS;
  }

  boolean hasOwnIds() {
    return this == FHIR || this == EVENTS_WITH_IDS;
  }

  static int visitConceptOf(Happening stay) {
    return stay.number % 4 == 1 ? OWN_KIND_OF_VISIT : 9201;
  }

  /** The newer code comes first, where it is likeliest to take the other's place. */
  static List<String> loincsOf(Happening result, HiddenWorld world) {
    int test = result.test();
    return world.testsWithTwoCodes.contains(test) && !world.format.isEventFile()
        ? List.of(test + "-2", test + "-1")
        : List.of(test + "-1");
  }

  /** Under the record that the row names, whatever that was merged into. */
  List<Fact> factsOf(Happening it, HiddenWorld world) {
    return switch (it.kind) {
      case BIRTH -> List.of(fact(it, "PERSON:birth", ""), fact(it, "PERSON:sex:female", ""));
      case DEATH -> List.of(fact(it, "PERSON:death", ""));
      case RESULT ->
          loincsOf(it, world).stream()
              .map(code -> fact(it, "LOINC:" + code, "").withValue(Integer.toString(it.value)))
              .toList();
      case STAY -> factsOfStay(it);
    };
  }

  private List<Fact> factsOfStay(Happening stay) {
    String end = Objects.toString(stay.end, "open");
    List<Fact> facts = new ArrayList<>(List.of(fact(stay, "ADT:stay", end)));
    if (!isEventFile()) {
      facts.add(fact(stay, "ADT:admission", ""));
      if (stay.end != null) {
        facts.add(new Fact(stay.number, Fact.DISCHARGE, stay.patient, end, "", "", ""));
      }
    }
    if (this == OMOP) {
      facts.add(fact(stay, "OMOP:" + visitConceptOf(stay), end));
    }
    return facts;
  }

  private static Fact fact(Happening it, String code, String end) {
    return new Fact(it.number, code, it.patient, it.date.toString(), "", end, it.visit);
  }
}
