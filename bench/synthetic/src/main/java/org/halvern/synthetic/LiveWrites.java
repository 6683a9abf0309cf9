package org.halvern.synthetic;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.SplittableRandom;
import org.halvern.model.Event;
import org.halvern.model.Times;

/** The live writes to a {@link Population}. */
public final class LiveWrites implements WriteStream {
  public static final int MAX_EVENTS_PER_WRITE = 1 << 14;

  private static final int CORRECTION_EVERY = 4;

  /** A prime above every patient count: stepping by it visits each patient once a lap. */
  private static final long STRIDE = 2_654_435_761L;

  private static final int WRITES_PER_CLINICAL_SECOND = 10;
  private static final int MAX_DAYS_LATE = 2_000;

  private final Population population;
  private final int eventsPerWrite;
  private final long seed;
  private final int[] chronicPatients;

  public LiveWrites(Population population, int eventsPerWrite) {
    checkArgument(eventsPerWrite >= 1 && eventsPerWrite <= MAX_EVENTS_PER_WRITE);
    this.population = population;
    this.eventsPerWrite = eventsPerWrite;
    this.seed = Seeds.derive(population.seed(), 4);
    this.chronicPatients = population.chronicPatients();
  }

  /** The only other patient whose timeline a write about this one can change. */
  public static int mistakenFor(int patient) {
    return patient ^ 1;
  }

  @Override
  public int subject(long number) {
    int patients = population.patients();
    if (isCorrection(number)) {
      return (int) (number / CORRECTION_EVERY % patients * STRIDE % patients);
    }
    SplittableRandom random = Seeds.random(~seed, number);
    return chronicPatients.length > 0 && random.nextInt(500) == 0
        ? chronicPatients[random.nextInt(chronicPatients.length)]
        : random.nextInt(patients);
  }

  @Override
  public Write write(long number) {
    Patient patient = population.patient(subject(number));
    SplittableRandom random = Seeds.random(seed, number);
    String id = "w-" + Seeds.name(seed, number);
    return new Write(
        id, isCorrection(number) ? correct(number, patient, random) : add(number, patient, random));
  }

  /** Rising with the correction's number keeps revisions apart even if the population grows. */
  public static long revisionOf(long number) {
    return 2 + number / CORRECTION_EVERY;
  }

  public static boolean isCorrection(long number) {
    return number % CORRECTION_EVERY == CORRECTION_EVERY - 1;
  }

  /** Now and then at a site that is new to the patient, and now and then about the past. */
  private ImmutableMap<String, List<Event>> add(
      long number, Patient patient, SplittableRandom random) {
    int site =
        random.nextInt(20) == 0
            ? random.nextInt(population.sites().size())
            : patient.sites[random.nextInt(patient.sites.length)];
    long time = Patient.HISTORY_END + number / WRITES_PER_CLINICAL_SECOND;
    if (random.nextInt(5) == 0) {
      time =
          Math.max(
              patient.activeFrom, time - random.nextLong(MAX_DAYS_LATE * Times.SECONDS_PER_DAY));
    }
    Chart chart =
        new Chart(
            patient,
            population.name(patient.index),
            Population.recordsDatesOnly(site),
            random,
            ordinal -> population.id(~(number * MAX_EVENTS_PER_WRITE + ordinal)),
            eventsPerWrite);
    return ImmutableMap.of(population.sites().get(site), chart.message(time));
  }

  private ImmutableMap<String, List<Event>> correct(
      long number, Patient patient, SplittableRandom random) {
    int slot = random.nextInt(patient.sites.length);
    List<Event> fragment = population.fragment(patient, slot);
    int count = Math.min(eventsPerWrite, fragment.size());
    int from = random.nextInt(fragment.size() - count + 1);
    List<Event> wrong = fragment.subList(from, from + count);
    long revision = revisionOf(number);
    int siteCount = population.sites().size();
    String site = population.sites().get(patient.sites[slot]);
    List<Event> retractions = wrong.stream().map(e -> Event.retraction(e.id(), revision)).toList();
    int percent = random.nextInt(100);
    if (percent < 2 && siteCount > 1) {
      int rightSite = (patient.sites[slot] + random.nextInt(1, siteCount)) % siteCount;
      List<Event> moved = refile(wrong, revision, population.name(patient.index));
      return ImmutableMap.of(site, retractions, population.sites().get(rightSite), moved);
    }
    if (percent < 10 && mistakenFor(patient.index) < population.patients()) {
      return ImmutableMap.of(
          site, refile(wrong, revision, population.name(mistakenFor(patient.index))));
    }
    if (percent < 35) {
      return ImmutableMap.of(site, retractions);
    }
    return ImmutableMap.of(site, wrong.stream().map(e -> amend(e, revision, random)).toList());
  }

  private static List<Event> refile(List<Event> events, long revision, String patient) {
    return events.stream()
        .map(
            e ->
                new Event(
                    e.id(), revision, false, patient, e.code(), e.time(), e.value(), e.unit()))
        .toList();
  }

  /** Changes a measurement's value, a diagnosis's code, or anything else's date. */
  private static Event amend(Event event, long revision, SplittableRandom random) {
    String code = event.code();
    long time = event.time();
    double value = event.value();
    if (event.hasValue()) {
      value = Math.rint(value * random.nextDouble(5, 20)) / 10;
    } else if (code.startsWith(CodeSystem.DIAGNOSES.prefix())) {
      code = CodeSystem.DIAGNOSES.at(random.nextDouble());
    } else {
      time += random.nextInt(1, 60) * (random.nextBoolean() ? 1L : -1L) * Times.SECONDS_PER_DAY;
    }
    return new Event(event.id(), revision, false, event.patient(), code, time, value, event.unit());
  }
}
