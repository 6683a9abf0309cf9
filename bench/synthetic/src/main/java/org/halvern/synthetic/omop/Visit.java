package org.halvern.synthetic.omop;

import static org.halvern.synthetic.omop.FixedConcepts.RECORD;

import com.google.common.collect.ObjectArrays;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.SplittableRandom;
import org.halvern.model.Times;
import org.halvern.synthetic.Patient;
import org.halvern.synthetic.Population;
import org.halvern.synthetic.Seeds;
import org.halvern.synthetic.Zipf;

/** One visit and its rows, which depend only on the patient, the site and the visit's id. */
final class Visit {
  /** A row's id is its visit's, and then this many bits. */
  static final int ROW_BITS = 12;

  static final int CARE_SITES_PER_SITE = 10;
  static final int PROVIDERS_PER_CARE_SITE = 200;

  private static final int MOST_ROWS_PER_TABLE = 600;
  private static final double UNMAPPED_SHARE = 0.02;
  private static final Zipf CARE_SITES = new Zipf(CARE_SITES_PER_SITE, 4);
  private static final Zipf PROVIDERS = new Zipf(PROVIDERS_PER_CARE_SITE, 30);
  private static final List<Integer> SUPPLIES = List.of(30, 30, 30, 90, 90, 7, 10, 14, 5, 28);
  private static final DateTimeFormatter DATETIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");

  /**
   * How often a domain's rows occur.
   *
   * @param share of the visits without a stay, those that may have any
   * @param outpatient the mean number in such a visit
   * @param inpatient the mean number in a stay of one night
   * @param recurring the share that repeat one of the patient's own concepts, which {@code own}
   *     chooses
   */
  private record Habit(
      Domain domain,
      double share,
      double outpatient,
      double inpatient,
      double recurring,
      Zipf own) {}

  private static final List<Habit> HABITS =
      List.of(
          new Habit(Domain.CONDITION, 1, 1.8, 4, 0.75, new Zipf(24, 2)),
          new Habit(Domain.DRUG, 1, 1, 7, 0.8, new Zipf(16, 2)),
          new Habit(Domain.PROCEDURE, 1, 1, 2.5, 0.3, new Zipf(8, 2)),
          new Habit(Domain.MEASUREMENT, 0.35, 7, 22, 0.5, new Zipf(30, 2)),
          new Habit(Domain.OBSERVATION, 1, 0.6, 1.5, 0.5, new Zipf(6, 2)),
          new Habit(Domain.DEVICE, 1, 0.15, 0.3, 0.3, new Zipf(2, 2)));

  private final InventedVocabulary vocabulary;
  private final Patient patient;
  private final int site;
  private final long id;
  private final SplittableRandom random;
  private final int kind;
  private final int nights;
  private final int careSite;
  private final int provider;
  private final LocalDateTime start;
  private int rows;

  /**
   * @param daysLater moves the visit and all its rows, as a correction does
   */
  Visit(InventedVocabulary vocabulary, Patient patient, int site, long id, int daysLater) {
    this.vocabulary = vocabulary;
    this.patient = patient;
    this.site = site;
    this.id = id;
    random = Seeds.random(patient.seed, id);
    kind = kindAt(random.nextDouble());
    nights =
        kind == FixedConcepts.INPATIENT || kind == FixedConcepts.EMERGENCY_STAY
            ? (int) Math.ceil(3 * StrictMath.exp(0.8 * random.nextGaussian()))
            : 0;
    // Three visits in four are at the patient's usual care site, and each has few providers.
    int place = random.nextInt(4) > 0 ? 0 : random.nextInt(1, 3);
    careSite = site * CARE_SITES_PER_SITE + CARE_SITES.rank(trait(-1, site * 3 + place));
    provider =
        careSite * PROVIDERS_PER_CARE_SITE + PROVIDERS.rank(trait(-2, random.nextInt(8))) + 1;
    // A few lie just outside the observation period.
    long day = random.nextLong(dayOf(patient.activeFrom) - 10, dayOf(patient.activeUntil) + 10);
    start =
        LocalDate.ofEpochDay(Math.max(day, dayOf(patient.birth)) + daysLater)
            .atTime(7, 0)
            .plusMinutes(random.nextInt(660));
  }

  static long personId(Patient patient) {
    return patient.index + 1L;
  }

  static long dayOf(long time) {
    return Math.floorDiv(time, Times.SECONDS_PER_DAY);
  }

  static boolean isMale(Patient patient) {
    return Seeds.uniform(patient.seed, -1) < 0.5;
  }

  /** Once only. */
  void write(RowSink out, Eras conditions, Eras drugs) {
    LocalDateTime end = start.plusDays(nights).plusMinutes(random.nextInt(15, 215));
    out.add(
        OmopTable.VISIT_OCCURRENCE,
        id,
        personId(patient),
        kind,
        start.toLocalDate(),
        datetime(start),
        RECORD,
        provider,
        "V" + kind,
        0,
        end.toLocalDate(),
        datetime(end),
        careSite + 1,
        nights > 0 ? FixedConcepts.HOME : 0);
    for (Habit habit : HABITS) {
      double mean =
          nights > 0
              ? habit.inpatient * Math.sqrt(nights)
              : random.nextDouble() < habit.share ? habit.outpatient : 0;
      long count = Math.min(MOST_ROWS_PER_TABLE, Math.round(mean * random.nextExponential()));
      for (int i = 0; i < count; i++) {
        new Row(habit, out).write(conditions, drugs);
      }
    }
  }

  private final class Row {
    private final RowSink out;
    private final DomainConcepts concepts;
    private final int rank;
    private final int concept;
    private final LocalDateTime time;
    private final LocalDate date;

    Row(Habit habit, RowSink out) {
      this.out = out;
      concepts = vocabulary.of(habit.domain);
      rank =
          concepts.rankAt(
              random.nextDouble() < habit.recurring
                  ? trait(-10 - habit.domain.number(), habit.own.rank(random.nextDouble()))
                  : random.nextDouble());
      concept = ofConcept(1) < UNMAPPED_SHARE ? 0 : concepts.standardOf(rank);
      // A day's rows share their time, as the results of a panel do.
      int later = random.nextInt(nights + 1);
      time = start.plusDays(later).plusMinutes((int) (15 * Seeds.uniform(id, later)));
      date = time.toLocalDate();
    }

    void write(Eras conditions, Eras drugs) {
      switch (concepts.domain) {
        case CONDITION -> {
          boolean ends = random.nextInt(10) < 3;
          LocalDate end = date.plusDays(ends ? random.nextInt(30) : 1);
          int type = any(FixedConcepts.CONDITION_TYPES);
          add(OmopTable.CONDITION_OCCURRENCE, type, ends ? end : "", any(FixedConcepts.STATUSES));
          conditions.add(concept, date, end);
        }
        case DRUG -> {
          int supply = nights > 0 ? 1 : any(SUPPLIES);
          LocalDate end = date.plusDays(supply - 1);
          int type = any(FixedConcepts.DRUG_TYPES);
          add(OmopTable.DRUG_EXPOSURE, type, end, supply, supply, random.nextInt(4));
          int ingredient = concepts.anchorOf(concept);
          drugs.add(ingredient == 0 ? concept : ingredient, date, end);
        }
        case PROCEDURE -> add(OmopTable.PROCEDURE_OCCURRENCE, RECORD, 1);
        case MEASUREMENT -> measure();
        case OBSERVATION ->
            add(
                OmopTable.OBSERVATION,
                RECORD,
                ofConcept(2) < 0.2 ? random.nextInt(40) : "",
                ofConcept(2) > 0.7 ? result() : 0,
                0);
        case DEVICE -> add(OmopTable.DEVICE_EXPOSURE, RECORD, "", 1);
      }
    }

    /** Values lie around the library's thresholds. A range depends on the site and the sex. */
    private void measure() {
      NamedConcepts.Threshold threshold = vocabulary.named.threshold(concept);
      if (threshold == null && ofConcept(2) < 0.2) {
        add(OmopTable.MEASUREMENT, FixedConcepts.LABORATORY, "", result(), 0, "", "");
        return;
      }
      double middle = threshold != null ? threshold.value() : StrictMath.exp(5.5 * ofConcept(3));
      int unit =
          threshold != null && threshold.unit() != 0
              ? threshold.unit()
              : FixedConcepts.UNITS.get((int) (ofConcept(4) * FixedConcepts.UNITS.size()));
      double value = middle * StrictMath.exp(0.3 * random.nextGaussian());
      double shift = 0.02 * (site % 5) + (isMale(patient) ? 0.05 : 0);
      add(
          OmopTable.MEASUREMENT,
          FixedConcepts.LABORATORY,
          rounded(value, middle > 50 ? 0 : middle > 5 ? 1 : 2),
          0,
          unit,
          rounded(middle * (0.6 + shift), 1),
          rounded(middle * (1.4 + shift), 1));
    }

    /** Laboratories have their own codes, and so no source concept. */
    private void add(OmopTable table, int type, Object... own) {
      int source = table == OmopTable.MEASUREMENT ? 0 : concepts.sourceOf(rank, trait(-3, rank));
      Object[] common = {
        id << ROW_BITS | rows++,
        personId(patient),
        concept,
        date,
        datetime(time),
        type,
        provider,
        source == 0 ? "LAB" + rank : vocabulary.code(source),
        source,
        id
      };
      out.add(table, ObjectArrays.concat(common, own, Object.class));
    }

    private double ofConcept(int question) {
      return Seeds.uniform(100L * question + concepts.domain.number(), rank);
    }
  }

  private static int kindAt(double uniform) {
    if (uniform < 0.045) {
      return uniform < 0.035 ? FixedConcepts.INPATIENT : FixedConcepts.EMERGENCY_STAY;
    }
    return uniform < 0.11
        ? FixedConcepts.EMERGENCY
        : uniform < 0.4 ? FixedConcepts.OFFICE : FixedConcepts.OUTPATIENT;
  }

  /** Uniform in [0, 1), and the same in all of the patient's visits. */
  private double trait(int question, int number) {
    return Seeds.uniform(Seeds.derive(patient.seed, question), number);
  }

  private int result() {
    double uniform = random.nextDouble();
    return vocabulary.results.get((int) (uniform * uniform * vocabulary.results.size()));
  }

  private int any(List<Integer> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String datetime(LocalDateTime time) {
    return Population.recordsDatesOnly(site) ? "" : DATETIME.format(time);
  }

  private static String rounded(double value, int places) {
    return BigDecimal.valueOf(value).setScale(places, RoundingMode.HALF_UP).toPlainString();
  }
}
