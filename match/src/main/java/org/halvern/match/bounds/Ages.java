package org.halvern.match.bounds;

import java.time.LocalDate;
import org.halvern.match.plan.Node;
import org.halvern.match.time.Runs;
import org.halvern.model.Times;

/** Turns an age guard into the one run of instants at which it holds. */
final class Ages {
  private Ages() {}

  /** Fills {@code allowed} with the instants at which the guard surely, or possibly, holds. */
  static Runs allowed(Node.Age age, Bounds bounds, boolean surely, Runs allowed) {
    Runs sure = bounds.sure(age.birth());
    Runs possible = bounds.possible(age.birth());
    if ((surely ? sure : possible).isEmpty() || age.minYears() > age.maxYears()) {
      return allowed;
    }
    long earliestBirth = possible.earliest();
    long latestBirth = sure.isEmpty() ? possible.latest() : sure.earliest();
    // A birth late on 29 February has its birthdays after one early on 1 March.
    long slack = earliestBirth == latestBirth || age.byYear() ? 0 : Times.SECONDS_PER_DAY;
    long first = surely ? latestBirth : earliestBirth;
    long last = surely ? earliestBirth : latestBirth;
    long inwards = surely ? slack : -slack;
    return allowed.add(
        turning(first, age.minYears(), age.byYear()) + inwards,
        turning(last, age.maxYears() + 1, age.byYear()) - 1 - inwards);
  }

  private static long turning(long birth, int years, boolean byYear) {
    LocalDate born = LocalDate.ofEpochDay(Math.floorDiv(birth, Times.SECONDS_PER_DAY));
    if (byYear) {
      return LocalDate.of(born.getYear() + years, 1, 1).toEpochDay() * Times.SECONDS_PER_DAY;
    }
    LocalDate birthday = born.plusYears(years);
    long day = birthday.toEpochDay() + (birthday.getDayOfMonth() < born.getDayOfMonth() ? 1 : 0);
    return day * Times.SECONDS_PER_DAY + birth - Times.startOfDay(birth);
  }
}
