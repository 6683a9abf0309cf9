package org.halvern.site.source;

import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.LongHashSet;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.halvern.formats.source.Memos;
import org.halvern.model.Event;
import org.halvern.storage.PatientTable;

/**
 * Refuses a load that changes what stored rows mean and does not hold them, since a site cannot
 * read them again. {@link Omissions} is the converse. For one thread at a time.
 */
final class Dependents {
  private static final String DRUG_TYPES =
      "MedicationRequest, -Dispense, -Administration and -Statement";

  /** The stored memos, each meaning once, of the drugs and locations that the load changes. */
  private final Map<String, Event> changed = new HashMap<>();

  /** Likewise the load's own memos of those that are outdated. */
  private final Map<String, Event> outdated = new HashMap<>();

  private final Set<String> newDrugs = new HashSet<>();
  private boolean addsVisits;

  /** By resource, the stay into which an earlier load joined each of the load's visits. */
  private final Map<String, String> joinedStays = new HashMap<>();

  /** Those of these resources that give their stay again, and no shorter. */
  private final Set<String> wholeStays = new HashSet<>();

  private final LongHashSet visitsElsewhere = new LongHashSet();
  private final IntHashSet patientsElsewhere = new IntHashSet();

  void noteChanged(Event storedMemo) {
    changed.put(Differences.tableOf(storedMemo) + " " + Memos.meaningOf(storedMemo), storedMemo);
  }

  /** The command has read other resources by this copy, of which the site has a later one. */
  void noteOutdated(Event memo) {
    outdated.put(Differences.tableOf(memo) + " " + Memos.meaningOf(memo), memo);
  }

  /** An event that the load adds or changes. */
  void noteNew(Event event) {
    String table = Differences.tableOf(event);
    addsVisits |= table.equals("Encounter");
    if (table.startsWith("Medication")) {
      newDrugs.add(event.code());
    }
  }

  void noteJoinedVisit(String resource, Event storedMemo) {
    joinedStays.put(resource, Memos.meaningOf(storedMemo));
  }

  void noteWholeStay(String resource) {
    wholeStays.add(resource);
  }

  void noteVisitElsewhere(int patient, String visit) {
    patientsElsewhere.add(patient);
    visitsElsewhere.add(hash(patient, visit));
  }

  void add(Dependents more) {
    changed.putAll(more.changed);
    outdated.putAll(more.outdated);
    newDrugs.addAll(more.newDrugs);
    addsVisits |= more.addsVisits;
    joinedStays.putAll(more.joinedStays);
    wholeStays.addAll(more.wholeStays);
    visitsElsewhere.addAll(more.visitsElsewhere);
    patientsElsewhere.addAll(more.patientsElsewhere);
  }

  long heapBytes() {
    return Held.inEntries(
            changed.size(), outdated.size(), newDrugs.size(), joinedStays.size(), wholeStays.size())
        + Held.inTables(visitsElsewhere, patientsElsewhere);
  }

  void check(LoadRequest request, PatientTable patients, Omissions.Rest rest) {
    outdated.values().forEach(memo -> checkOutdated(request, memo));
    checkChanged(request, rest);
    Set<String> stays =
        new HashSet<>(Maps.filterKeys(joinedStays, key -> !wholeStays.contains(key)).values());
    if (!stays.isEmpty()) {
      rest.scan(
          "Encounter"::equals,
          _ -> true,
          row -> {
            if (stays.contains(Memos.meaningOf(row))) {
              throw Omissions.refusal(
                  request,
                  "has some of the visits that an earlier load joined into one stay, and not all",
                  "Encounter");
            }
          });
    }
    if (!patientsElsewhere.isEmpty()) {
      rest.scan(
          _ -> true,
          patientsElsewhere::contains,
          row -> {
            String visit = row.details().visit();
            if (!visit.isEmpty()
                && visitsElsewhere.contains(hash(patients.numberOf(row.patient()), visit))) {
              throw Omissions.refusal(
                  request,
                  "would deal rows of a visit to another site than an earlier load did",
                  Differences.tableOf(row));
            }
          });
    }
  }

  private void checkOutdated(LoadRequest request, Event memo) {
    String table = Differences.tableOf(memo);
    // A drug with no code gives no event, so it may take a stored one back unseen.
    boolean matters =
        table.equals("Location")
            ? addsVisits
            : Memos.gaveNothing(memo)
                || newDrugs.stream()
                    .anyMatch(code -> Memos.isCodeOfDrug(code, Memos.meaningOf(memo)));
    if (matters) {
      throw Omissions.refusal(
          request,
          "reads other resources by an outdated version of a " + table,
          "current " + table);
    }
  }

  private void checkChanged(LoadRequest request, Omissions.Rest rest) {
    List<String> drugs = new ArrayList<>();
    for (Event memo : changed.values()) {
      if (Differences.tableOf(memo).equals("Location")) {
        String cause = "changes whether a Location is in intensive care, and lacks earlier visits";
        refuseAny(request, rest, "Encounter"::equals, _ -> true, cause, "Encounter");
      } else if (Memos.gaveNothing(memo)) {
        // The resources that referred to it left no event, so only a full load is sure to include
        // them.
        String cause = "gives a code to a drug that had none, and lacks earlier resources";
        refuseAny(request, rest, _ -> true, _ -> true, cause, "other");
      } else {
        drugs.add(Memos.meaningOf(memo));
      }
    }
    if (!drugs.isEmpty()) {
      Map<String, Boolean> byCode = new HashMap<>();
      refuseAny(
          request,
          rest,
          table -> table.startsWith("Medication"),
          code ->
              byCode.computeIfAbsent(
                  code, _ -> drugs.stream().anyMatch(drug -> Memos.isCodeOfDrug(code, drug))),
          "changes the codes of a drug, and lacks earlier resources that have the old ones",
          DRUG_TYPES);
    }
  }

  private static void refuseAny(
      LoadRequest request,
      Omissions.Rest rest,
      Predicate<String> table,
      Predicate<String> code,
      String cause,
      String needed) {
    rest.scan(
        table,
        _ -> true,
        row -> {
          if (!row.deleted() && code.test(row.code())) {
            throw Omissions.refusal(request, cause, needed);
          }
        });
  }

  private static long hash(int patient, String visit) {
    return Hashing.murmur3_128()
        .newHasher()
        .putInt(patient)
        .putUnencodedChars(visit)
        .hash()
        .asLong();
  }
}
