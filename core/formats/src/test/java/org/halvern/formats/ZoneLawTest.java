package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * With times on the hour, in any zone and across changes of the clocks, each distinct row gives an
 * event with an id of its own, and only a date or a padded midnight moves.
 */
class ZoneLawTest {
  private static final int PATIENTS = 12;
  private static final int DRAWN_ZONES = Integer.getInteger("seeds", 2);
  private static final List<String> USUAL_ZONES =
      List.of(
          "Z", "Europe/Berlin", "America/Chicago", "Asia/Tokyo", "Europe/London", "America/Havana");

  @TempDir Path root;

  /** A reading that says what all the patient's others do. With no clock, it is a date alone. */
  private record Reading(int patient, LocalDate date, @Nullable LocalTime clock) {
    String written(String between) {
      return clock == null ? date.toString() : date + between + clock + ":00";
    }
  }

  enum Format {
    MEDS,
    OMOP,
    SYNTHEA,
    FHIR;

    boolean takesMidnightForADate() {
      return this == MEDS || this == OMOP;
    }
  }

  @ParameterizedTest
  @EnumSource
  void noDistinctRowIsLostAndNoTimeMoves(Format format) throws IOException, SQLException {
    var random = new Random(format.name().hashCode());
    List<String> known = ZoneId.getAvailableZoneIds().stream().sorted().toList();
    Stream<String> drawn = random.ints(DRAWN_ZONES, 0, known.size()).mapToObj(known::get);
    for (ZoneId zone : Stream.concat(USUAL_ZONES.stream(), drawn).map(ZoneId::of).toList()) {
      List<Reading> readings = readings(format, zone, random);
      Set<Event> events = load(format, zone, readings);

      assertThat(events.stream().map(event -> RowIds.own(event.id())))
          .as("the ids in %s", zone)
          .doesNotHaveDuplicates()
          .hasSameSizeAs(readings);
      assertThat(events.stream().filter(event -> !isAtMidnight(event)).map(ZoneLawTest::shown))
          .as("the times in %s", zone)
          .containsAll(expected(readings, zone));
      assertThat(
              events.stream()
                  .filter(ZoneLawTest::isAtZeroInUtc)
                  .map(it -> it.patient() + " " + it.localDate() + " " + it.time()))
          .as("the readings at 00:00 UTC in %s", zone)
          .doesNotHaveDuplicates();
      Collections.shuffle(readings, random);
      assertThat(load(format, zone, readings)).as("shuffled in %s", zone).isEqualTo(events);
    }
  }

  /** Each patient has most hours of the three days around a change of the clocks. */
  private static List<Reading> readings(Format format, ZoneId zone, Random random) {
    List<Reading> readings = new ArrayList<>();
    for (int patient = 1; patient <= PATIENTS; patient++) {
      LocalDate first = LocalDate.of(2015, 1, 1).plusDays(random.nextInt(3_000));
      Instant from = first.atStartOfDay(zone).toInstant();
      ZoneOffsetTransition change = zone.getRules().nextTransition(from);
      first = change == null ? first : change.getDateTimeBefore().toLocalDate().minusDays(1);
      for (LocalDate date : first.datesUntil(first.plusDays(3)).toList()) {
        readings.add(new Reading(patient, date, null));
        for (int hour = format.takesMidnightForADate() ? 1 : 0; hour < 24; hour++) {
          if (random.nextInt(5) > 0) {
            readings.add(new Reading(patient, date, LocalTime.of(hour, 0)));
          }
        }
      }
    }
    return readings;
  }

  /** A midnight may be padded, and so is not among them. */
  private static List<String> expected(List<Reading> readings, ZoneId zone) {
    return readings.stream()
        .filter(row -> !LocalTime.MIDNIGHT.equals(row.clock))
        .map(
            row ->
                "%d %s %s"
                    .formatted(
                        row.patient,
                        row.date,
                        row.clock == null
                            ? "alone"
                            : row.date.atTime(row.clock).atZone(zone).toEpochSecond()))
        .toList();
  }

  /** Whether it lies at its date's 00:00 UTC, and was not written as that date's midnight. */
  private static boolean isAtZeroInUtc(Event event) {
    return event.time() == event.localDate() && !isAtMidnight(event);
  }

  private static boolean isAtMidnight(Event event) {
    var time =
        new DatedTime(event.time(), event.details().dayShift(), false, event.details().offset());
    return !event.details().dateAlone() && time.time() + time.ahead() == time.localDate();
  }

  private static String shown(Event event) {
    return "%s %s %s"
        .formatted(
            event.patient(),
            EventTimes.formatDate(event.localDate()),
            event.details().dateAlone() ? "alone" : event.time());
  }

  private Set<Event> load(Format format, ZoneId zone, List<Reading> rows)
      throws IOException, SQLException {
    Path folder = Files.createTempDirectory(root, "rows");
    switch (format) {
      case MEDS -> writeMeds(folder, rows);
      case OMOP -> {
        Files.writeString(
            folder.resolve("concept.csv"),
            "concept_id,concept_name,vocabulary_id,concept_code\n5,Saturation,LOINC,1-1\n");
        write(
            folder.resolve("measurement.csv"),
            "person_id,measurement_concept_id,measurement_date,measurement_datetime,value_as_number",
            rows,
            row -> "%d,5,%s,%s,88".formatted(row.patient, row.date, row.written(" ")));
      }
      case SYNTHEA -> {
        Files.writeString(folder.resolve("patients.csv"), "Id,BIRTHDATE,GENDER\n");
        write(
            folder.resolve("observations.csv"),
            "DATE,PATIENT,CODE,VALUE",
            rows,
            row -> "%s,%d,1-1,88".formatted(row.written("T"), row.patient));
      }
      case FHIR -> Files.write(folder.resolve("a.ndjson"), resources(rows, zone));
    }
    return Imported.from(folder, new Notation(zone, null, null, UTF_8))
        .siteOfEvent()
        .keySet()
        .stream()
        .filter(Event::hasValue)
        .collect(Collectors.toSet());
  }

  private void writeMeds(Path folder, List<Reading> rows) throws IOException, SQLException {
    Path csv = Files.createTempFile(root, "meds", ".csv");
    write(csv, "patient,time", rows, row -> row.patient + "," + row.written(" "));
    ParquetFiles.write(
        folder.resolve("data/0.parquet"),
        ("SELECT patient::BIGINT AS subject_id, time::TIMESTAMP AS time, 'SPO2' AS code,"
                + " 88::FLOAT AS numeric_value FROM read_csv('%s', header=true, all_varchar=true)")
            .formatted(csv));
  }

  /** Each reading is in a visit that starts late on its date in UTC, which shows any padding. */
  private static List<String> resources(List<Reading> rows, ZoneId zone) {
    List<String> lines = new ArrayList<>();
    for (Reading row : rows) {
      String subject = "'subject':{'reference':'Patient/%d'}".formatted(row.patient);
      String visit = "e%d-%s";
      if (row.clock == null) {
        lines.add(
            "{'resourceType':'Encounter','id':'%s',%s,'period':{'start':'%s'}}"
                .formatted(
                    visit.formatted(row.patient, row.date),
                    subject,
                    withOffset(row.date.atTime(23, 30), zone)));
      }
      LocalDateTime time = row.clock == null ? null : row.date.atTime(row.clock);
      Object day = time == null ? row.date : time.atZone(zone).toInstant().toString();
      lines.add(
          ("{'resourceType':'Observation','id':'o%d-%s',%s,'encounter':{'reference':'Encounter/%s'},"
                  + "'effectiveDateTime':'%s','valueQuantity':{'value':88},"
                  + "'code':{'coding':[{'system':'http://loinc.org','code':'1-1'}]}}")
              .formatted(
                  row.patient,
                  row.written("T").replace(":", ""),
                  subject,
                  visit.formatted(row.patient, day.toString().substring(0, 10)),
                  time == null ? row.date : withOffset(time, zone)));
    }
    return lines.stream().map(line -> line.replace('\'', '"')).toList();
  }

  private static String withOffset(LocalDateTime time, ZoneId zone) {
    return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
        time.atOffset(zone.getRules().getOffset(time)));
  }

  private static void write(
      Path file, String header, List<Reading> rows, Function<Reading, String> line)
      throws IOException {
    Files.write(file, Stream.concat(Stream.of(header), rows.stream().map(line)).toList());
  }
}
