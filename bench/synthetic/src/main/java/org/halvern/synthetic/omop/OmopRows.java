package org.halvern.synthetic.omop;

import static org.halvern.synthetic.omop.FixedConcepts.RECORD;

import java.time.LocalDate;
import java.util.SplittableRandom;
import org.halvern.synthetic.Patient;
import org.halvern.synthetic.Population;
import org.halvern.synthetic.Seeds;
import org.halvern.synthetic.Zipf;

/**
 * Makes the sites' rows. The patients have the sites and sizes of a {@link Population}, with a row
 * for each event of it. No two sites share the id of a visit or a clinical row.
 */
record OmopRows(Population outlines, InventedVocabulary vocabulary) {
  /** A visit's id is its patient, then 6 bits of slot, then this many. */
  private static final int VISIT_BITS = 15;

  private static final int SLOT_BITS = 6;

  /** With the eras that they give. */
  private static final double ROWS_PER_VISIT = 13;

  private static final int GAP_DAYS = 60;

  OmopRows(OmopRecipe recipe, Library library) {
    this(
        new Population(recipe.seed(), recipe.sites(), recipe.patients()),
        new InventedVocabulary(library, recipe.concepts()));
  }

  static int visitCount(Patient patient, int slot) {
    return (int) Math.max(1, Math.round(patient.eventCounts[slot] / ROWS_PER_VISIT));
  }

  static long visitId(Patient patient, int slot, int ordinal) {
    return (Visit.personId(patient) << SLOT_BITS | slot) << VISIT_BITS | ordinal;
  }

  /** For a visit that no file has: no patient has so many slots. */
  static long liveVisitId(long number) {
    return (((number + 1) << SLOT_BITS) - 1) << VISIT_BITS;
  }

  void writeProviders(int site, RowSink out) {
    int perSite = Visit.CARE_SITES_PER_SITE * Visit.PROVIDERS_PER_CARE_SITE;
    for (int number = site * perSite; number < (site + 1) * perSite; number++) {
      writeProvider(number + 1, out);
    }
  }

  void writeProvider(int id, RowSink out) {
    int rank = new Zipf(vocabulary.specialties.size(), 2).rank(Seeds.uniform(11, id));
    int careSite = (id - 1) / Visit.PROVIDERS_PER_CARE_SITE + 1;
    out.add(OmopTable.PROVIDER, id, careSite, vocabulary.specialties.get(rank));
  }

  /** Nothing if the site does not know the patient. */
  void write(int site, int index, RowSink out) {
    Patient patient = outlines.patient(index);
    int slot = patient.slotOf(site);
    if (slot < 0) {
      return;
    }
    writePerson(patient, slot, out);
    var conditions = new Eras(OmopTable.CONDITION_ERA);
    var drugs = new Eras(OmopTable.DRUG_ERA);
    for (int ordinal = 0; ordinal < visitCount(patient, slot); ordinal++) {
      new Visit(vocabulary, patient, site, visitId(patient, slot, ordinal), 0)
          .write(out, conditions, drugs);
    }
    long firstEra = visitId(patient, slot, 0) << Visit.ROW_BITS;
    conditions.write(firstEra, Visit.personId(patient), out);
    drugs.write(firstEra, Visit.personId(patient), out);
  }

  /** Every site has the person and their periods. Only their home site knows of a death. */
  private static void writePerson(Patient patient, int slot, RowSink out) {
    SplittableRandom random = Seeds.random(patient.seed, -4);
    long person = Visit.personId(patient);
    LocalDate born = LocalDate.ofEpochDay(Visit.dayOf(patient.birth));
    out.add(
        OmopTable.PERSON,
        person,
        Visit.isMale(patient) ? FixedConcepts.MALE : FixedConcepts.FEMALE,
        born.getYear(),
        born.getMonthValue(),
        born.getDayOfMonth(),
        FixedConcepts.RACES.get(random.nextInt(FixedConcepts.RACES.size())),
        FixedConcepts.ETHNICITIES.get(random.nextInt(FixedConcepts.ETHNICITIES.size())));
    LocalDate first = LocalDate.ofEpochDay(Visit.dayOf(patient.activeFrom));
    LocalDate last = LocalDate.ofEpochDay(Visit.dayOf(patient.activeUntil));
    if (random.nextInt(100) < 15) {
      LocalDate middle = LocalDate.ofEpochDay((first.toEpochDay() + last.toEpochDay()) / 2);
      out.add(OmopTable.OBSERVATION_PERIOD, 2 * person - 1, person, first, middle, RECORD);
      first = middle.plusDays(GAP_DAYS);
    }
    out.add(OmopTable.OBSERVATION_PERIOD, 2 * person, person, first, last, RECORD);
    if (random.nextInt(100) < 5 && slot == 0) {
      out.add(OmopTable.DEATH, person, last, RECORD, 0);
    }
  }
}
