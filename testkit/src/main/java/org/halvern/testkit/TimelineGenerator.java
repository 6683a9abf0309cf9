package org.halvern.testkit;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.halvern.model.Event;

/** Random dense timelines over the {@link TinyDomain}, with ties, values, units and births. */
public final class TimelineGenerator {
  private static final List<Integer> MOST_EVENTS = List.of(6, 20, 30, 40, 60, 90);
  private static final List<Long> TIMES_OF_DAY =
      List.of(0L, 0L, 0L, 1L, SECONDS_PER_DAY / 2, SECONDS_PER_DAY - 1);
  private static final List<String> BIRTHS =
      List.of(
          "2018-12-31T23:59:59Z",
          "2019-02-27T12:00:00Z",
          "2019-03-03T00:00:01Z",
          "2020-02-25T00:00:00Z",
          "2020-02-29T00:00:00Z",
          "2020-02-29T12:00:00Z",
          "2021-02-27T00:00:00Z");

  private final Random random;
  private int patientCount;
  private long eventCount;

  public TimelineGenerator(long seed) {
    random = TinyDomain.random(seed);
  }

  /**
   * The events of new patients, in no order. Each patient has at least one, and is at one site, at
   * two or at all. No patient or event id is ever repeated by one generator.
   */
  public List<SiteEvent> patients(int count, List<String> sites) {
    List<SiteEvent> events = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<String> own =
          switch (random.nextInt(4)) {
            case 0 -> List.of(pick(sites));
            case 1 -> List.of(pick(sites), pick(sites));
            default -> sites;
          };
      nextPatient().forEach(event -> events.add(new SiteEvent(pick(own), event)));
    }
    Collections.shuffle(events, random);
    return events;
  }

  /** The whole timeline of one new patient. */
  public List<Event> nextPatient() {
    String patient = "p" + ++patientCount;
    boolean datesOnly = random.nextInt(3) == 0;
    List<Event> events = new ArrayList<>();
    for (int left = 1 + random.nextInt(pick(MOST_EVENTS)); left > 0; left--) {
      long day = TinyDomain.START + random.nextInt(TinyDomain.DAYS) * SECONDS_PER_DAY;
      long time = datesOnly ? day : day + pick(TIMES_OF_DAY);
      boolean mixed = random.nextInt(7) == 0;
      String code = mixed ? TinyDomain.MIXED_CODE : pick(TinyDomain.CODES);
      String unit = mixed ? pick(TinyDomain.MIXED_UNITS) : TinyDomain.UNIT;
      events.add(
          random.nextInt(5) == 0
              ? event(patient, code, time, Double.NaN, "")
              : event(patient, code, time, pick(TinyDomain.VALUES), unit));
    }
    for (int births = pick(List.of(0, 1, 1, 1, 2)); births > 0; births--) {
      long time = Instant.parse(pick(BIRTHS)).getEpochSecond();
      events.add(event(patient, "PERSON:birth", time, Double.NaN, ""));
    }
    return events;
  }

  private Event event(String patient, String code, long time, double value, String unit) {
    return new Event("e" + ++eventCount, 1, false, patient, code, time, value, unit);
  }

  private <T> T pick(List<T> choices) {
    return TinyDomain.pick(random, choices);
  }
}
