package org.halvern.site.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.formats.EventTimes;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.Original;
import org.halvern.model.Event;
import org.halvern.model.Withdrawals;

/** Names the events of a load that may be corrected rows in another form. Safe for many threads. */
public final class Suspects {
  private static final Set<String> OF_A_STAY =
      Stream.of(Codes.ADMISSION, Codes.STAY, Codes.DISCHARGE, Codes.ICU_TRANSFER)
          .map(Original::digestOf)
          .collect(Collectors.toUnmodifiableSet());

  private static final String OF_VALUE = "=";

  private final String site;
  private final Withdrawals withdrawals;
  private final Set<String> wanted;

  /** For each of the {@link LeftRow#keys}, a new event that has it. */
  private final Map<String, Event> newcomers = new ConcurrentHashMap<>();

  private final Set<String> patients;

  public Suspects(String site, Withdrawals withdrawals, Collection<LeftRow> rows) {
    this.site = site;
    this.withdrawals = withdrawals;
    wanted = rows.stream().flatMap(row -> row.keys().stream()).collect(Collectors.toSet());
    patients = wanted.stream().map(LeftRow::patientOf).collect(Collectors.toUnmodifiableSet());
  }

  /** Such an event says something of its own, so it is no other code for an event, nor has one. */
  public static boolean isCodeOfStay(String digest) {
    return OF_A_STAY.contains(digest);
  }

  /**
   * @param isOfResource whether the load is FHIR's. A resource may trade a corrected code for
   *     another beside those that it keeps, so only the event's own code counts
   */
  public static LeftRow leftRow(Original row, Event correction, boolean isOfResource) {
    Stream<String> keys =
        isOfResource && isCodeOfStay(row.code())
            ? row.forms().map(Suspects::keyInStay)
            : formsOf(row, correction)
                .flatMap(form -> isOfResource ? keysOfCode(form) : LeftRow.keysOf(form).stream());
    return new LeftRow(row.id(), keys.distinct().toList());
  }

  /** The keys of the events that have its date too. */
  public static List<String> keysOfDate(Original row, Event correction) {
    return formsOf(row, correction)
        .flatMap(form -> form.aliases().stream().limit(1).map(code -> form.patient() + code))
        .distinct()
        .toList();
  }

  /** The key of the events that have its number, on any date. */
  public static String keyOfValue(Original row) {
    return row.patient() + row.code() + new RowFields(row.fields()).get(RowField.RESULT) + OF_VALUE;
  }

  /** The key of the events that have its date and its number. */
  public static String keyOfCopy(Original row) {
    return row.patient() + row.code() + row.content();
  }

  /** The key of the events in its table that have its date and its number, under any code. */
  public static String keyInTable(Original row) {
    return keyInTable(row.patient(), row.table(), row.content());
  }

  private static String keyInTable(String patient, String table, String content) {
    return patient + Original.digestOf(table + " " + content);
  }

  /** The extract may come to say what the correction does. */
  public static Stream<Original> formsOf(Original row, Event correction) {
    return correction.deleted()
        ? row.forms()
        : Stream.concat(row.forms(), Stream.of(Original.of(row.id(), correction)));
  }

  private static Stream<String> keysOfCode(Original row) {
    return Stream.of("", row.content()).map(more -> row.patient() + row.code() + more);
  }

  /** Those of the event's keys that have its code, if that were the row's. */
  public static Stream<String> keysUnderCodeOf(Original row, Event event) {
    String coded = row.patient() + row.code();
    return Stream.concat(
        Stream.of(coded, coded + Original.contentOf(event)), keyOfValue(coded, event).stream());
  }

  /** A transfer is dated by the Encounter that gives it, so one of another date is another. */
  private static String keyInStay(Original row) {
    String date = row.code().equals(Original.digestOf(Codes.ICU_TRANSFER)) ? row.content() : "";
    return row.patient() + row.code() + date;
  }

  /** The digests of the patients whose events may be among them. */
  public Set<String> patients() {
    return patients;
  }

  /** An erased patient's event never counts, so it can double no correction. */
  public void noteNew(Event event) {
    noteNew(event, List.of());
  }

  /** Likewise, with further keys. */
  public void noteNew(Event event, List<String> more) {
    String patient = wanted.isEmpty() ? "" : Original.patientOf(event);
    if (patients.contains(patient) && !withdrawals.erases(event.patient())) {
      newcomers.putIfAbsent(patient, event);
      String table = event.details().tags().getOrDefault(Declared.TABLE_TAG, "");
      Streams.concat(
              LeftRow.keysOf(event).stream(),
              Stream.of(keyInTable(patient, table, Original.contentOf(event))),
              keyOfValue(patient + Original.codeOf(event), event).stream(),
              more.stream())
          .filter(wanted::contains)
          .forEach(key -> newcomers.putIfAbsent(key, event));
    }
  }

  private static Optional<String> keyOfValue(String patientAndCode, Event event) {
    return event.hasValue()
        ? Optional.of(patientAndCode + RowField.RESULT.digestOf(event) + OF_VALUE)
        : Optional.empty();
  }

  public boolean hasAnyFor(LeftRow row) {
    return hasAnyOf(row.keys());
  }

  public boolean hasAnyOfItsPatient(Original row) {
    return newcomers.containsKey(row.patient());
  }

  public boolean hasAnyOf(List<String> keys) {
    return keys.stream().anyMatch(newcomers::containsKey);
  }

  /** Why the load must stop for those rows, if it must. */
  public List<String> stopsFor(Collection<LeftRow> left) {
    List<String> pairs = new ArrayList<>();
    left.forEach(row -> namesFor(row).forEach(event -> pairs.add(nameOf(row) + ": " + event)));
    return pairs.isEmpty()
        ? List.of()
        : List.of(
            ("these events were corrected or retracted by id, and this load lacks their rows or has them twice. For"
                    + " each, a new row of the same patient has come, which may be the same one,"
                    + " changed. If a correction came while this load ran, run it again. Give --yes to save those beside the corrections, and retract by its new"
                    + " id any that is the same:%s")
                .formatted(listed(pairs)));
  }

  /** The command lists the new events, since they may be more than a site has room for. */
  public String stopForUnknown(Collection<LeftRow> unknown) {
    return ("these events were retracted under release 0.2.0, or corrected before an unload, and this"
            + " extract lacks their rows. They may be another source's. But if one has changed or"
            + " was renumbered, it may be any of the new events. Load the last extract first with"
            + " --replace. Or give --yes, and retract by its new id any that is the same:%s")
        .formatted(listed(unknown.stream().map(this::nameOf).toList()));
  }

  /** The new events that are most like the row. The longest key has the same date and value. */
  public List<String> namesFor(LeftRow row) {
    List<String> met = row.keys().stream().filter(newcomers::containsKey).toList();
    int longest = met.stream().mapToInt(String::length).max().orElse(0);
    return met.stream()
        .filter(key -> key.length() == longest)
        .map(key -> requireNonNull(newcomers.get(key)))
        .distinct()
        .map(this::nameOf)
        .toList();
  }

  private String nameOf(LeftRow row) {
    return row.id() + " at site " + site;
  }

  private String nameOf(Event event) {
    return "the event %s at site %s, %s on %s in %s"
        .formatted(
            event.id(),
            site,
            event.code(),
            EventTimes.formatDate(event.localDate()),
            event.details().tags().getOrDefault(Declared.TABLE_TAG, "the file"));
  }

  private static String listed(List<String> lines) {
    return lines.stream()
        .distinct()
        .sorted()
        .map(line -> System.lineSeparator() + "  " + line)
        .collect(Collectors.joining());
  }
}
