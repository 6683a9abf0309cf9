package org.halvern.site.write;

import com.google.common.primitives.Ints;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.halvern.formats.EventStream;
import org.halvern.ledger.SiteLedger;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.replication.Applied;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Covered;
import org.halvern.site.proto.PartStatus;
import org.halvern.site.proto.PartWrite;
import org.halvern.site.proto.Write;
import org.halvern.site.proto.Writes;
import org.halvern.site.state.Commands;
import org.halvern.site.write.SiteLog.Logged;

/** Saves live writes and correction parts. Concurrent writes share a log entry. */
public final class EventWriter {
  /** Long enough for an election at the site and then one in the ledger. */
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  /**
   * An entry costs every replica a sync and several messages whatever its size, so under load the
   * senders pause briefly for more writes to gather.
   */
  private static final Batcher.Limits BATCHES =
      new Batcher.Limits(1, 1 << 20, Duration.ofMillis(30));

  private static final String LATE =
      "the site did not commit the write in time; it may have lost its majority."
          + " Send the same request again";

  private final SiteLog log;
  private final Registrar registrar;
  private final SiteLedger ledger;
  private final Batcher<Write, Logged> batcher = new Batcher<>(BATCHES, this::commitTogether);

  public EventWriter(SiteLog log, Registrar registrar, SiteLedger ledger) {
    this.log = log;
    this.registrar = registrar;
    this.ledger = ledger;
  }

  /** Saves all of the events or none. After {@code UNAVAILABLE} it is unknown which. */
  public Receipt.Saved write(List<Event> events) {
    Deadline deadline = Deadline.after(TIMEOUT);
    Write.Builder write = encode(events, deadline);
    long bytes = write.getEvents().size();
    Logged logged = log.accepted(() -> batcher.call(withNewNonce(write), bytes, deadline, LATE));
    return log.acknowledge(logged, deadline);
  }

  /** Saves this site's part of a correction. It is acknowledged once all parts are durable. */
  public Receipt writePart(Correction correction, List<Event> events) {
    Deadline deadline = Deadline.after(TIMEOUT);
    Write.Builder write = encode(events, deadline);
    PartWrite.Builder part = PartWrite.newBuilder().setPart(correction.partWith(events));
    while (true) {
      Logged logged =
          log.accepted(
              () ->
                  log.commit(
                      Command.newBuilder().setPart(part.setWrite(withNewNonce(write))), deadline));
      Covered covered = log.siblings().cover(logged.mark(), true, deadline);
      PartStatus status = covered.getPartsMap().get(logged.verdict().getPartStamp());
      if (status != null) {
        return receipt(status, covered.getVersion());
      }
      // The part was settled in the meantime. The ledger gives a repeat the same outcome.
      if (deadline.passed()) {
        throw new Refusal(Refusal.Kind.UNAVAILABLE, LATE);
      }
    }
  }

  /** Withdraws a correction for good, or refuses with {@code CONFLICT} if it has taken effect. */
  public void withdraw(String correctionId) {
    Deadline.after(TIMEOUT)
        .await(ledger.withdraw(correctionId), "the ledger did not answer in time; ask again");
  }

  private static Receipt receipt(PartStatus status, long version) {
    if (status.hasDroppedBecause()) {
      throw new Refusal(Refusal.Kind.CONFLICT, status.getDroppedBecause());
    }
    return status.getWaitingForCount() > 0
        ? new Receipt.Waiting(List.copyOf(status.getWaitingForList()))
        : new Receipt.Saved(version, 0);
  }

  private Write.Builder encode(List<Event> events, Deadline deadline) {
    Set<String> patients = new LinkedHashSet<>();
    for (Event event : events) {
      if (!event.deleted()) {
        patients.add(event.patient());
      }
    }
    List<String> unknown = registrar.unknown(patients);
    return Write.newBuilder()
        .addAllNewPatients(unknown)
        .addAllNewPatientNumbers(Ints.asList(registrar.register(unknown, deadline)))
        .setEvents(UnsafeByteOperations.unsafeWrap(EventStream.encode(events)));
  }

  private static Write withNewNonce(Write.Builder write) {
    return write.setNonce(ThreadLocalRandom.current().nextLong()).build();
  }

  private List<Logged> commitTogether(List<Write> writes) {
    Command.Builder command =
        Command.newBuilder().setWrites(Writes.newBuilder().addAllWrites(writes));
    Applied applied = log.replica().propose(Commands.encode(command), TIMEOUT);
    return Commands.verdicts(applied).stream()
        .map(verdict -> new Logged(applied.mark(), verdict))
        .toList();
  }
}
