package org.halvern.cli.cases;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import org.halvern.model.Event;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Something that happened once, as a hospital's system now records it. Its number never changes. It
 * is hidden in the time of day, or in a birth's year, where a load has no reason to look.
 */
@NullMarked
final class Happening {
  enum Kind {
    BIRTH,
    DEATH,
    RESULT,
    STAY
  }

  static final int FIRST_YEAR = 1940;
  private static final LocalTime FIRST_MINUTE = LocalTime.of(6, 0);

  final int number;
  final Kind kind;
  int key;
  int version;
  String patient;
  LocalDate date;
  int value;
  String visit = "";

  /** A stay with none is under way. */
  @Nullable LocalDate end;

  boolean isDeleted;
  boolean wasEverCorrected;

  /** Zero unless it got another patient after it was corrected. */
  int keyWhenRefiled;

  Happening(int number, Kind kind, String patient, LocalDate date) {
    this.number = number;
    this.kind = kind;
    this.patient = patient;
    this.date = date;
  }

  static int numberOf(Event event) {
    var time = LocalDateTime.ofEpochSecond(event.time(), 0, ZoneOffset.UTC);
    return time.getYear() < 2000
        ? time.getYear() - FIRST_YEAR
        : (time.toLocalTime().toSecondOfDay() - FIRST_MINUTE.toSecondOfDay()) / 60;
  }

  String timeOn(LocalDate day) {
    return kind == Kind.BIRTH
        ? day.toString()
        : day.atTime(FIRST_MINUTE.plusMinutes(number)) + ":00Z";
  }

  /** Which of the few laboratory tests a result is of. */
  int test() {
    return 1 + number % HiddenWorld.TESTS;
  }

  boolean isOfThePerson() {
    return kind == Kind.BIRTH || kind == Kind.DEATH;
  }

  @Override
  public String toString() {
    return "#%d (%s %d of %s)".formatted(number, kind, key, patient);
  }
}
