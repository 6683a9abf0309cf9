package org.halvern.site.source;

import com.carrotsearch.hppc.IntLongHashMap;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.DatesAlone;
import org.halvern.formats.dataset.StayTimes;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.Memos;
import org.halvern.formats.source.NeededRows;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.storage.PatientTable;

/**
 * Refuses a load whose meaning depends on stored rows that it does not hold, so that loading in
 * parts never gives other events than loading the whole. For one thread at a time.
 */
final class Omissions {
  static final Set<String> VISITS = Set.of("Encounter", "visit_occurrence", "encounters", "data");
  private static final Set<String> PERSONS = Set.of("Patient", "person", "patients", "data");

  /** Passes on the source's stored rows that will stand beside the load's. */
  interface Rest {
    void scanWhere(Predicate<Details> variant, IntPredicate patient, Consumer<Event> action);

    default void scan(Predicate<String> table, IntPredicate patient, Consumer<Event> action) {
      scanWhere(details -> table.test(Differences.tableOf(details)), patient, action);
    }
  }

  private final Set<NeededRows> ofAll = EnumSet.noneOf(NeededRows.class);

  /** The earliest time that each patient's needs name. */
  private final Map<NeededRows, IntLongHashMap> ofPatients = new EnumMap<>(NeededRows.class);

  /** The needs, by name, of patients to whom a merge or its undoing may bring stored rows. */
  private final SetMultimap<String, NeededRows> ofMerging = HashMultimap.create();

  private final ListMultimap<Integer, StayTimes> newStays = ArrayListMultimap.create();
  private final SetMultimap<Integer, Long> wardDates = HashMultimap.create();
  private boolean namesEarlierProvider;
  private boolean hasNewSite;

  /**
   * @param patient a number, or {@link PatientTable#ABSENT}
   */
  void note(NeededRows need, int patient, long time) {
    if (need == NeededRows.STAY) {
      wardDates.put(patient, time);
    } else if (need.isOfAll()) {
      ofAll.add(need);
    } else if (patient != PatientTable.ABSENT) {
      IntLongHashMap times = ofPatients.computeIfAbsent(need, _ -> new IntLongHashMap());
      times.put(patient, Math.min(time, times.getOrDefault(patient, time)));
    }
  }

  void noteOfMerging(NeededRows need, String patient) {
    ofMerging.put(patient, need);
  }

  /** The site can date this patient's death by the one that it has. */
  void noteStoredDeath(int patient) {
    ofPatients.getOrDefault(NeededRows.HISTORY, new IntLongHashMap()).remove(patient);
  }

  void noteNewStay(int patient, Event stay) {
    if (patient != PatientTable.ABSENT) {
      newStays.put(patient, StayTimes.of(stay));
    }
  }

  void noteNewSite() {
    hasNewSite = true;
  }

  void noteEarlierProvider() {
    namesEarlierProvider = true;
  }

  void add(Omissions more) {
    namesEarlierProvider |= more.namesEarlierProvider;
    hasNewSite |= more.hasNewSite;
    ofAll.addAll(more.ofAll);
    more.ofPatients.forEach(
        (need, times) -> {
          for (var time : times) {
            note(need, time.key, time.value);
          }
        });
    ofMerging.putAll(more.ofMerging);
    newStays.putAll(more.newStays);
    wardDates.putAll(more.wardDates);
  }

  long heapBytes() {
    return Held.inEntries(newStays.size(), wardDates.size(), ofMerging.size())
        + Held.inTables(ofPatients.values().toArray(IntLongHashMap[]::new));
  }

  void check(LoadRequest request, PatientTable patients, Rest rest) {
    if (hasNewSite) {
      request
          .stops()
          .note(
              () ->
                  rest.scan(
                      _ -> true,
                      _ -> true,
                      _ -> {
                        throw new Refusal(
                            Refusal.Kind.BAD_INPUT,
                            ("site %s holds resources that this load lacks, and a site that is new to the source"
                                    + " would not know their versions. Deal a whole export with --replace first; or"
                                    + " give --yes, and never load an older export")
                                .formatted(request.site()));
                      }));
    }
    if (namesEarlierProvider) {
      request
          .stops()
          .add(
              refusal(
                  request,
                  "names a provider whose specialty only an earlier load had",
                  "provider"));
    }
    for (NeededRows need : Sets.union(ofAll, ofPatients.keySet())) {
      IntLongHashMap times = ofPatients.getOrDefault(need, new IntLongHashMap());
      rest.scan(
          table -> isNeeded(need, table),
          patient -> need.isOfAll() || times.containsKey(patient),
          row -> {
            if (isNeeded(need, row, times.get(patients.numberOf(row.patient())))) {
              request.stops().add(refusal(request, cause(need), Differences.tableOf(row)));
            }
          });
    }
    if (!newStays.isEmpty() || !wardDates.isEmpty()) {
      checkStays(request, patients, rest);
    }
  }

  /**
   * @param moved stored events that have got another patient
   */
  void checkMoved(LoadRequest request, List<Event> moved) {
    for (Event row : moved) {
      String table = Differences.tableOf(row);
      for (NeededRows need : ofMerging.get(row.patient())) {
        if (isNeeded(need, table)) {
          throw refusal(request, cause(need), table);
        }
      }
    }
  }

  private void checkStays(LoadRequest request, PatientTable patients, Rest rest) {
    rest.scan(
        VISITS::contains,
        patient -> newStays.containsKey(patient) || wardDates.containsKey(patient),
        row -> {
          if (row.code().equals(Codes.STAY)) {
            int patient = patients.numberOf(row.patient());
            StayTimes stored = StayTimes.of(row);
            if (newStays.get(patient).stream().anyMatch(stored::interferesWith)) {
              throw refusal(
                  request,
                  "has a stay that overlaps one of an earlier load, or follows one that has not ended",
                  Differences.tableOf(row));
            }
            wardDates.get(patient).removeIf(stored::holdsDate);
          }
        });
    if (!wardDates.isEmpty()) {
      throw refusal(
          request,
          "has a ward whose stay is neither in it nor at the site, or ends before the ward",
          "Encounter");
    }
  }

  private static boolean isNeeded(NeededRows need, String table) {
    return switch (need) {
      case BIRTH, PATIENTS -> PERSONS.contains(table);
      case VISITS, STAY -> VISITS.contains(table);
      case REPORTS -> table.equals("DiagnosticReport");
      case HISTORY -> true;
      case FIRST_EVENT -> !PERSONS.contains(table);
      case MEDICATIONS -> table.equals("Medication") || table.equals("Substance");
      case LOCATIONS -> table.equals("Location");
    };
  }

  private static boolean isNeeded(NeededRows need, Event row, long time) {
    if (row.deleted()) {
      return need.isOfAll()
          && Memos.isMemo(row)
          && !Memos.isOfLacking(row)
          && !(need == NeededRows.LOCATIONS && Memos.gaveNothing(row));
    }
    return switch (need) {
      case BIRTH -> row.localDate() > time && row.code().equals(Codes.BIRTH);
      case HISTORY -> DatesAlone.lastDateOf(row) > time;
      case FIRST_EVENT -> row.localDate() < time;
      default -> true;
    };
  }

  private static String cause(NeededRows need) {
    return switch (need) {
      case BIRTH ->
          "has an age, or a date before the birth, of a patient whose birth only an earlier load had";
      case VISITS, STAY ->
          "has a row that takes its date or its stay from a visit that only an earlier load had";
      case REPORTS -> "has an undated result, and only an earlier load had the patient's reports";
      case HISTORY ->
          "has a death with no date, and only an earlier load had the patient's last events";
      case FIRST_EVENT ->
          "has a person with no birth, whose sex takes its date from events that only an earlier load had";
      case PATIENTS -> "names a patient by an identifier that none of its own patients has";
      case MEDICATIONS -> "refers to a drug that it lacks, and an earlier load had others";
      case LOCATIONS ->
          "refers to a location that it lacks, and an earlier load had others in intensive care";
    };
  }

  static Refusal refusal(LoadRequest request, String cause, String table) {
    String remedy =
        request.order().kind() == LoadOrder.Kind.RESOURCES
            ? "Put all %s resources beside the export's files".formatted(table)
            : table.equals("provider")
                ? "Put the whole table provider beside its files"
                : "Load it together with the whole table %s, as a fresh extract with --replace"
                    .formatted(table);
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        "at site %s, this load %s. %s; or, if they cannot be had, give --yes to load it as it is"
            .formatted(request.site(), cause, remedy));
  }
}
