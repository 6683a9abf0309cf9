package org.halvern.cli.load;

import static org.halvern.cli.common.HalvernCommand.counted;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventFileReader;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.model.Times;

/** Looks at the events of one upload as they pass, for what is valid but probably a mistake. */
final class EventFileChecks implements Closeable {
  /** Event files can be loaded with no gateway, and {@code status} makes up for the check. */
  static final Duration WAIT_FOR_GATEWAY = Duration.ofSeconds(5);

  private final long future = Times.startOfFuture(Instant.now().getEpochSecond());
  private final PatientIdCheck ids;
  private final Set<String> remarks;
  private final boolean needsGateway;
  private boolean comparesIds = true;
  private String lastPatient = "";
  private long futureRows;

  /**
   * @param remarks is given the lines that the user should read
   */
  EventFileChecks(
      HalvernClient gateways,
      String site,
      PatientIds choice,
      Renaming renaming,
      Set<String> remarks) {
    // An event file's ids are the network's pseudonyms unless the user says otherwise.
    ids =
        new PatientIdCheck(
            gateways,
            List.of(site),
            choice == PatientIds.LOCAL ? choice : PatientIds.NETWORK,
            renaming);
    needsGateway = renaming.isPossible();
    this.remarks = remarks;
  }

  void note(Event event) {
    if (event.deleted()) {
      return;
    }
    futureRows += event.time() >= future ? 1 : 0;
    if (!event.patient().equals(lastPatient)) {
      lastPatient = event.patient();
      compareIds(() -> ids.note(event.patient()));
    }
  }

  void endFile(String name, EventFileReader rows) {
    rows.remark().ifPresent(remarks::add);
    List<String> ignoredColumns = rows.ignoredColumns();
    if (!ignoredColumns.isEmpty()) {
      remarks.add(name + ": ignored columns: " + String.join(", ", ignoredColumns));
    }
    if (futureRows > 0) {
      remarks.add("%s: %s dated after today".formatted(name, counted(futureRows, "row")));
    }
    futureRows = 0;
  }

  /** Refuses before the upload ends, and so before the site has taken any patient. */
  void finish() {
    compareIds(ids::ask);
  }

  private void compareIds(Runnable step) {
    try {
      if (comparesIds) {
        step.run();
      }
    } catch (Refusal refusal) {
      if (needsGateway || refusal.kind() != Refusal.Kind.UNAVAILABLE) {
        throw refusal;
      }
      comparesIds = false;
      remarks.add(
          "No gateway could compare the patient ids with other sites'. If they differ only in letter case, 'halvern status' will say so.");
    }
  }

  @Override
  public void close() throws IOException {
    ids.close();
  }
}
