package org.halvern.cli.cases;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.halvern.cli.cases.Happening.Kind;
import org.jspecify.annotations.NullMarked;

/** A hospital's own records, which change from month to month. It knows nothing of Halvern. */
@NullMarked
final class HiddenWorld {
  static final int TESTS = 3;
  static final List<String> PATIENTS = IntStream.range(0, 8).mapToObj(i -> "p" + i).toList();

  private static final int YEAR_OF_OPEN_STAYS = 2013;

  /** A key that this month has taken out of use. */
  record Dropped(Kind kind, int key) {}

  final Random random;
  final List<String> told = new ArrayList<>();
  final List<Happening> happenings = new ArrayList<>();
  final Map<String, String> mergedInto = new HashMap<>();
  final Set<Integer> testsWithTwoCodes = new HashSet<>();
  final List<Dropped> dropped = new ArrayList<>();

  /** The records whose merges have changed this month. */
  final Set<String> relinked = new HashSet<>();

  final Set<String> everWithdrawn = new HashSet<>();
  ExtractFormat format;
  int month = 1;
  private int lastKey = 100;
  private int lastValue = 100;

  HiddenWorld(Random random, ExtractFormat format) {
    this.random = random;
    this.format = format;
    PATIENTS.forEach(patient -> add(Kind.BIRTH, patient));
    for (int i = 0; i < 20; i++) {
      add(i < 5 ? Kind.STAY : Kind.RESULT, any(PATIENTS));
    }
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  /** Half of all choices fall on what was corrected or withdrawn, where the bugs are. */
  Optional<Happening> aimAt(Predicate<Happening> fits) {
    List<Happening> all = happenings.stream().filter(fits).toList();
    List<Happening> delicate =
        all.stream()
            .filter(it -> it.wasEverCorrected || everWithdrawn.contains(it.patient))
            .toList();
    List<Happening> choices = delicate.isEmpty() || oneIn(2) ? all : delicate;
    return choices.isEmpty() ? Optional.empty() : Optional.of(any(choices));
  }

  String survivorOf(String patient) {
    String next = mergedInto.get(patient);
    return next == null ? patient : survivorOf(next);
  }

  /** All records of the person who has this one. */
  List<String> recordsOf(String patient) {
    return PATIENTS.stream().filter(it -> survivorOf(it).equals(survivorOf(patient))).toList();
  }

  Optional<Happening> deathOf(String patient) {
    return happenings.stream()
        .filter(it -> it.kind == Kind.DEATH && it.patient.equals(patient))
        .findAny();
  }

  boolean hasChanged(Happening it) {
    return it.version == month;
  }

  int newValue() {
    return ++lastValue;
  }

  /** Begins a month with changes that any delta can carry. */
  void grow() {
    told.add("-- month " + ++month);
    dropped.clear();
    relinked.clear();
    told.add("new " + add(oneIn(3) ? Kind.STAY : Kind.RESULT, any(PATIENTS)));
    if (oneIn(3)) {
      aimAt(it -> it.kind == Kind.BIRTH && !hasDied(it.patient))
          .ifPresent(birth -> told.add("new " + add(Kind.DEATH, birth.patient)));
    }
    int test = 1 + random.nextInt(TESTS);
    if (oneIn(6) && !format.isEventFile() && testsWithTwoCodes.add(test)) {
      told.add("test " + test + " gains a code");
      present().stream()
          .filter(it -> it.kind == Kind.RESULT && it.test() == test)
          .forEach(this::touch);
    }
  }

  /** Changes a few rows, each in one way, so that something always ties it to its former self. */
  void edit() {
    Predicate<Happening> isResult = it -> it.kind == Kind.RESULT;
    Predicate<Happening> isRow = it -> !it.isOfThePerson();
    boolean isFhir = format == ExtractFormat.FHIR;
    for (int edits = random.nextInt(4); edits > 0; edits--) {
      switch (random.nextInt(isFhir ? 11 : 8)) {
        case 0 -> change("amend", isResult, it -> it.value = newValue());
        case 1 -> change("redate", it -> it.kind != Kind.STAY, it -> it.date = it.date.plusDays(1));
        case 2 -> change("give a visit to", isResult, it -> it.visit = "9" + newValue());
        case 3 -> change("end", HiddenWorld::isUnderWay, it -> it.end = it.date.plusDays(3));
        case 4 -> change("rekey", isRow, this::rekey);
        case 5 -> change("delete", it -> it.kind != Kind.BIRTH, this::delete);
        case 6 -> aimAt(it -> it.isDeleted && !hasChanged(it)).ifPresent(this::bringBack);
        // With a derived id, another patient leaves nothing that ties a row to its correction.
        case 7 ->
            change(
                "refile",
                isRow.and(it -> !it.wasEverCorrected || format.hasOwnIds()),
                this::refile);
        case 8 -> change("unmerge", it -> it.kind == Kind.BIRTH && isMerged(it), this::unmerge);
        default -> change("merge", it -> it.kind == Kind.BIRTH && !isMerged(it), this::merge);
      }
    }
  }

  /** A warehouse gives the same keys to other rows. Ids of a system's own are never reused. */
  void renumber() {
    told.add("renumber");
    List<Happening> rows = present().stream().filter(it -> !it.isOfThePerson()).toList();
    int spare = rows.getLast().key;
    for (Happening row : rows) {
      int former = row.key;
      rekey(row);
      row.key = format.hasOwnIds() ? row.key : spare;
      spare = former;
      touch(row);
    }
  }

  List<Happening> present() {
    return happenings.stream().filter(it -> !it.isDeleted).toList();
  }

  private void change(String verb, Predicate<Happening> fits, Consumer<Happening> how) {
    aimAt(fits.and(it -> !it.isDeleted && !hasChanged(it)))
        .ifPresent(
            it -> {
              String before = it.toString();
              how.accept(it);
              touch(it);
              told.add("%s %s: now %s, merges %s".formatted(verb, before, it, mergedInto));
            });
  }

  private Happening add(Kind kind, String patient) {
    int number = happenings.size();
    // No stay touches another, or follows one that is under way, so each stands for itself.
    boolean isOpen = happenings.stream().noneMatch(HiddenWorld::isUnderWay);
    LocalDate date =
        switch (kind) {
          case BIRTH -> LocalDate.of(Happening.FIRST_YEAR + number, 6, 15);
          case DEATH -> LocalDate.of(2025, 6, 15);
          case RESULT -> LocalDate.of(2024, 6, 15 + random.nextInt(4));
          case STAY -> LocalDate.of(isOpen ? YEAR_OF_OPEN_STAYS : 2001, 1, 15).plusMonths(number);
        };
    var added = new Happening(number, kind, patient, date);
    added.key = ++lastKey;
    added.value = newValue();
    added.end = kind == Kind.STAY && !isOpen ? date.plusDays(3) : null;
    happenings.add(added);
    touch(added);
    return added;
  }

  private void touch(Happening it) {
    it.version = month;
    if (it.kind == Kind.DEATH && format == ExtractFormat.FHIR) {
      happenings.get(PATIENTS.indexOf(it.patient)).version = month;
    }
  }

  private void rekey(Happening it) {
    dropped.add(new Dropped(it.kind, it.key));
    it.key = ++lastKey;
  }

  private void refile(Happening it) {
    it.patient = any(PATIENTS);
    it.keyWhenRefiled = it.wasEverCorrected ? it.key : 0;
  }

  private void delete(Happening it) {
    it.isDeleted = true;
    if (!it.isOfThePerson()) {
      dropped.add(new Dropped(it.kind, it.key));
    }
  }

  private void bringBack(Happening it) {
    it.isDeleted = false;
    boolean isTaken = present().stream().anyMatch(row -> row.key == it.key && !row.equals(it));
    it.key = isTaken || oneIn(2) ? ++lastKey : it.key;
    if (oneIn(3) && it.kind != Kind.STAY) {
      it.date = it.date.plusDays(1);
    }
    touch(it);
    told.add("bring back " + it + " on " + it.date);
  }

  private void merge(Happening birth) {
    String survivor = survivorOf(aimAt(_ -> true).orElseThrow().patient);
    // Nothing promises which of two deaths a merged person keeps.
    if (!survivor.equals(birth.patient) && !(hasDied(survivor) && hasDied(birth.patient))) {
      mergedInto.put(birth.patient, survivor);
      relinked.addAll(recordsOf(survivor));
    }
  }

  private void unmerge(Happening birth) {
    relinked.addAll(recordsOf(birth.patient));
    mergedInto.remove(birth.patient);
  }

  private boolean hasDied(String patient) {
    return recordsOf(patient).stream().anyMatch(it -> deathOf(it).isPresent());
  }

  private boolean isMerged(Happening it) {
    return mergedInto.containsKey(it.patient);
  }

  private static boolean isUnderWay(Happening it) {
    return it.kind == Kind.STAY && it.end == null;
  }
}
