package org.halvern.site.write;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.halvern.ledger.SiteLedger;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.work.Batcher;
import org.halvern.site.state.SiteState;
import org.halvern.storage.PatientTable;

/**
 * Gets patients their site-local numbers. The ledger learns of a patient before any event of theirs
 * is logged, so the directory of every snapshot lists all the sites that could hold one.
 */
public final class Registrar {
  private static final Duration LIVE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BULK_TIMEOUT = Duration.ofMinutes(5);
  private static final Batcher.Limits LIMITS =
      new Batcher.Limits(4, 20_000, 100, Duration.ofMillis(10), Batcher.UNLIMITED);
  private static final String LATE = "the ledger did not register the new patients in time";

  private final SiteState state;
  private final SiteLedger ledger;
  private final Batcher<List<String>, int[]> live = new Batcher<>(LIMITS, this::registerTogether);

  public Registrar(SiteState state, SiteLedger ledger) {
    this.state = state;
    this.ledger = ledger;
  }

  /**
   * Those of the patients whom the log has not named yet, as far as this replica has applied it.
   */
  List<String> unknown(Iterable<String> patients) {
    PatientTable known = state.contents().store().patients();
    List<String> unknown = new ArrayList<>();
    for (String patient : patients) {
      if (known.numberOf(patient) == PatientTable.ABSENT) {
        unknown.add(patient);
      }
    }
    return unknown;
  }

  int[] register(List<String> patients, Deadline deadline) {
    return patients.isEmpty() ? new int[0] : live.call(patients, patients.size(), deadline, LATE);
  }

  /** The numbers of a bulk load's distinct patients, known or not. It passes by the live queue. */
  int[] numbersOf(List<String> patients) {
    PatientTable known = state.contents().store().patients();
    int[] numbers = patients.stream().mapToInt(known::numberOf).toArray();
    List<String> unknown = new ArrayList<>();
    for (int i = 0; i < numbers.length; i++) {
      if (numbers[i] == PatientTable.ABSENT) {
        unknown.add(patients.get(i));
      }
    }
    if (!unknown.isEmpty()) {
      int[] registered = askLedger(unknown, BULK_TIMEOUT);
      for (int i = 0, next = 0; i < numbers.length; i++) {
        if (numbers[i] == PatientTable.ABSENT) {
          numbers[i] = registered[next++];
        }
      }
    }
    return numbers;
  }

  /** Only a ledger that lost entries gives a number out twice, and no replica could apply that. */
  private int[] askLedger(List<String> patients, Duration timeout) {
    int[] numbers = Deadline.after(timeout).await(ledger.register(patients), LATE);
    PatientTable known = state.contents().store().patients();
    for (int i = 0; i < numbers.length; i++) {
      if (!known.admits(patients.get(i), numbers[i])) {
        throw new Refusal(
            Refusal.Kind.UNAVAILABLE,
            "the ledger has forgotten patients of this site; start all of the ledger's nodes");
      }
    }
    return numbers;
  }

  private List<int[]> registerTogether(List<List<String>> requests) {
    List<String> all = requests.stream().flatMap(List::stream).toList();
    int[] numbers = askLedger(all, LIVE_TIMEOUT);
    List<int[]> shares = new ArrayList<>();
    int from = 0;
    for (List<String> request : requests) {
      shares.add(Arrays.copyOfRange(numbers, from, from + request.size()));
      from += request.size();
    }
    return shares;
  }
}
