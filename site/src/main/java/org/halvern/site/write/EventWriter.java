package org.halvern.site.write;

import com.google.common.primitives.Ints;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.halvern.formats.EventStream;
import org.halvern.ledger.SiteLedger;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcMethod;
import org.halvern.node.work.Batcher;
import org.halvern.replication.Applied;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Covered;
import org.halvern.site.proto.Logged;
import org.halvern.site.proto.PartStatus;
import org.halvern.site.proto.PartWrite;
import org.halvern.site.proto.Write;
import org.halvern.site.proto.Writes;
import org.halvern.site.state.Commands;

/** Saves live writes and correction parts. Concurrent writes share a log entry. */
public final class EventWriter {
  /**
   * Long enough for an election at the site and then one in the ledger, and short enough for a
   * refusal to reach the client within the promised 10 s.
   */
  static final Duration TIMEOUT = Duration.ofSeconds(9);

  private static final RpcMethod<Write, Logged> FORWARD =
      RpcMethod.unary("site.v1/Write", Write.parser(), Logged.parser(), Role.SITE);

  /** What a request weighs apart from its events, so that eight of any size are worth an entry. */
  private static final int REQUEST_WEIGHT_BYTES = 512;

  /**
   * An entry and its report cost several syncs and a dozen messages whatever their size, so small
   * writes wait briefly for company. They do not wait for the entry before theirs, which takes a
   * round trip to the ledger and would pass each of its delays on.
   */
  private static final Batcher.Limits BATCHES =
      new Batcher.Limits(
          Reporter.MAX_IN_FLIGHT - 1,
          1 << 20,
          8 * REQUEST_WEIGHT_BYTES,
          Duration.ofMillis(30),
          Batcher.UNLIMITED);

  /** A larger write is worth an entry of its own, and is too costly to risk logging twice. */
  private static final int MAX_FORWARDED_BYTES = 16 << 10;

  /**
   * How long an entry keeps its place among those in flight while the ledger has yet to cover it.
   */
  private static final Duration REPORT_PATIENCE = Duration.ofMillis(200);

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

  /** Starts to take the small writes that the other replicas pass to their leader. */
  public void serve() {
    log.siblings().answer(FORWARD, this::logHere);
  }

  /** Saves all of the events or none. After {@code UNAVAILABLE} it is unknown which. */
  public Receipt.Saved write(List<Event> events) {
    Deadline deadline = Deadline.after(TIMEOUT);
    Write.Builder write = encode(events, deadline);
    Logged logged = log.accepted(() -> logAnywhere(withNewNonce(write), deadline), () -> deadline);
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
                      Command.newBuilder().setPart(part.setWrite(withNewNonce(write))), deadline),
              () -> deadline);
      Covered covered = log.coverWithParts(logged, deadline);
      PartStatus status = covered.getPartsMap().get(logged.getVerdict().getPartStamp());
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

  /** The leader gathers the small writes of the whole site, which makes for fewer entries. */
  private Logged logAnywhere(Write write, Deadline deadline) {
    Optional<Logged> byLeader =
        write.getSerializedSize() <= MAX_FORWARDED_BYTES
            ? log.siblings().askLeader(FORWARD, write, deadline)
            : Optional.empty();
    return byLeader.orElseGet(() -> logHere(write, deadline));
  }

  private Logged logHere(Write write, Deadline deadline) {
    return batcher.call(write, REQUEST_WEIGHT_BYTES + write.getSerializedSize(), deadline, LATE);
  }

  /** Commits one entry and has it covered, which spares each of its requests from asking. */
  private List<Logged> commitTogether(List<Write> writes) {
    Command.Builder command =
        Command.newBuilder().setWrites(Writes.newBuilder().addAllWrites(writes));
    Applied applied = log.replica().propose(Commands.encode(command), TIMEOUT);
    List<Logged.Builder> results =
        Commands.verdicts(applied).stream()
            .map(verdict -> SiteLog.logged(applied.mark(), verdict))
            .toList();
    try {
      long version =
          log.siblings().cover(applied.mark(), false, Deadline.after(REPORT_PATIENCE)).getVersion();
      results.forEach(result -> result.setVersion(version));
    } catch (Refusal _) {
      // Each request goes on waiting by itself, and learns the reason if there is one.
    }
    return results.stream().map(Logged.Builder::build).toList();
  }
}
