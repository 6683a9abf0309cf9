package org.halvern.site.write;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.halvern.ledger.LedgerContact;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Standing;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcMethod;
import org.halvern.node.work.Batcher;
import org.halvern.node.work.MemoryBudget;
import org.halvern.replication.Applied;
import org.halvern.replication.LeaderCall;
import org.halvern.replication.Mark;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Logged;
import org.halvern.site.proto.PartWrite;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.Write;
import org.halvern.site.proto.Writes;
import org.halvern.site.state.Commands;
import org.halvern.site.state.SiteState;

/** Saves live writes and correction parts. Concurrent writes share a log entry. */
public final class EventWriter {
  /**
   * Long enough for an election at the site and then one in the ledger, and short enough for a
   * refusal to reach the client within the promised 10 s.
   */
  static final Duration TIMEOUT = Duration.ofSeconds(9);

  private static final RpcMethod<Write, Logged> FORWARD =
      RpcMethod.unary("site.v2/Write", Write.parser(), Logged.parser(), Role.SITE);

  /** What a request weighs apart from its events, so that eight of any size are worth an entry. */
  private static final int REQUEST_WEIGHT_BYTES = 512;

  /**
   * An entry and its report cost several syncs and a dozen messages whatever their size, so small
   * writes wait briefly for company. They do not wait for the entry before theirs, which takes a
   * round trip to the ledger and would pass each of its delays on. Most go with the next write or
   * alone, long before the limit (journal/how-long-writes-gather.md).
   */
  private static final Batcher.Limits BATCHES =
      new Batcher.Limits(
          Reporter.MAX_IN_FLIGHT - 1,
          1 << 20,
          8 * REQUEST_WEIGHT_BYTES,
          Duration.ofMillis(Integer.getInteger("halvern.site.gatherMillis", 90)),
          Batcher.UNLIMITED);

  /** A larger write is worth an entry of its own, and is too costly to risk logging twice. */
  private static final int MAX_FORWARDED_BYTES = 16 << 10;

  /**
   * How long an entry keeps its place among those in flight while the ledger has yet to cover it.
   */
  private static final Duration MOST_WAIT_FOR_REPORT = Duration.ofMillis(200);

  /** A write of this size is large, and gets a second more for each time that it has it. */
  private static final int LARGE_BYTES = 2 << 20;

  /** Each waiting request looks for itself, so not as often as a proposal does. */
  private static final Duration LEADER_PAUSE = Duration.ofMillis(100);

  private static final String LATE =
      "the site did not commit the write in time; it may have lost its majority."
          + " Send the same request again";

  private final SiteLog log;
  private final SiteState state;
  private final StoreMemory memory;
  private final Batcher<Write, Logged> batcher = new Batcher<>(BATCHES, this::commitTogether);

  public EventWriter(SiteLog log, SiteState state, StoreMemory memory) {
    this.memory = memory;
    this.log = log;
    this.state = state;
  }

  /** Starts to take the small writes that the other replicas pass to their leader. */
  public void serve() {
    log.siblings().answer(FORWARD, this::logForSibling);
  }

  /**
   * The deadline of a request that has been read. On a starved node it may have waited seconds for
   * a thread, which counts; but a slow upload still leaves it half of the time.
   */
  public static Deadline deadlineFrom(long arrivalNanos) {
    Duration left = new Deadline(arrivalNanos + TIMEOUT.toNanos()).left();
    return Deadline.after(Comparators.max(left, TIMEOUT.dividedBy(2)));
  }

  public FormerSpellings formerSpellings() {
    return new FormerSpellings(log, state);
  }

  /**
   * Runs a {@link #write} or {@link #writePart} so that the loss of the ledger is told in time.
   *
   * @param memory is charged with the events, and stays so for as long as they are held
   */
  public Receipt watching(
      EncodedEvents events, MemoryBudget.Account memory, Supplier<Receipt> write) {
    return events.bytes().size() < LARGE_BYTES
        ? write.get()
        : new LedgerWatch(log.ledger()).during(write, memory.share()::close);
  }

  /** Saves all of the events or none. After {@code UNAVAILABLE} it is unknown which. */
  public Receipt.Saved write(
      EncodedEvents events, boolean ownIds, RequestId request, Deadline usual) {
    memory.requireHeapFor(events.heapToApply(/* isPart= */ false));
    Deadline deadline = admit(events, usual);
    Logged logged = commit(writeOf(events, ownIds).setRequest(log.numberOf(request)), deadline);
    return log.acknowledge(logged, onceLogged(deadline));
  }

  /** Logs the events of a small file. The caller reads the verdict, and has it acknowledged. */
  Logged commit(List<Event> file, SourceChange change, boolean ownIds) throws IOException {
    EncodedEvents events = EncodedEvents.of(file);
    return commit(
        writeOf(events, ownIds).setChange(change), admit(events, Deadline.after(TIMEOUT)));
  }

  /**
   * Refuses what has no room or could not be acknowledged, and gives the deadline. A large write
   * may take longer than usual, or no try of it would ever end in time. It first commits an empty
   * entry and hears the ledger in the usual time, so that it is refused promptly without either
   * majority, and is not logged behind an earlier try.
   */
  private Deadline admit(EncodedEvents events, Deadline usual) {
    memory.requireRoomFor(events);
    LedgerContact contact = log.ledger().contact();
    if (contact.isLost()) {
      var _ = usual.await(contact.unlessLost(log.ledger().standing()), SiteLog.LEDGER_LATE);
    }
    int moreSeconds = events.bytes().size() / LARGE_BYTES;
    if (moreSeconds == 0) {
      return usual;
    }
    var _ = log.record(SiteLog.nothing(), usual);
    var _ = usual.await(log.ledger().standing(), SiteLog.LEDGER_LATE);
    return Deadline.after(TIMEOUT.plusSeconds(moreSeconds));
  }

  /** The ledger takes no longer over a large write than over any other. */
  private static Deadline onceLogged(Deadline deadline) {
    return Deadline.after(deadline.leftAtMost(TIMEOUT));
  }

  private Logged commit(Write.Builder write, Deadline deadline) {
    return log.accepted(isLast -> logWrite(attemptAt(write, isLast), deadline), () -> deadline);
  }

  /**
   * Saves this site's part of a correction. It is acknowledged once all parts are durable. A final
   * outcome is logged here before it is told, so that no loss of the ledger can undo it.
   *
   * @param asSent the {@link CorrectionScope#hash hashes} of the events by which a repeat of the
   *     part is known
   */
  public Receipt writePart(
      CorrectionScope correction,
      EncodedEvents events,
      boolean ownIds,
      LongStream asSent,
      RequestId request,
      Deadline usual) {
    memory.requireHeapFor(events.heapToApply(/* isPart= */ true));
    Deadline toLog = admit(events, usual);
    Write.Builder write = writeOf(events, ownIds).setRequest(log.numberOf(request));
    PartWrite.Builder part =
        PartWrite.newBuilder()
            .setPart(correction.partWith(asSent))
            .setTimeMillis(System.currentTimeMillis());
    memory.requireRoomFor(part.getPart());
    Logged logged =
        log.accepted(
            isLast -> {
              awaitLeader(toLog);
              Command.Builder command =
                  Command.newBuilder().setPart(part.setWrite(attemptAt(write, isLast)));
              return events.bytes().size() < LARGE_BYTES
                  ? log.commit(command, toLog)
                  : log.commitLarge(command, toLog);
            },
            () -> toLog);
    Deadline deadline = onceLogged(toLog);
    long stamp = logged.getVerdict().getPartStamp();
    log.cover(logged, deadline);
    Standing standing = deadline.await(log.ledger().findPart(stamp), SiteLog.LEDGER_LATE);
    Outcome outcome =
        standing.getOutcomesList().stream()
            .filter(found -> found.getStamp() == stamp)
            .findFirst()
            .orElseGet(() -> settled(stamp, standing, deadline));
    if (outcome.getState() == Outcome.State.WAITING) {
      return new Receipt.Waiting(List.copyOf(outcome.getWaitingForList()));
    }
    var _ = log.settle(standing, deadline);
    if (outcome.getState() == Outcome.State.DROPPED) {
      throw new Refusal(Refusal.Kind.CONFLICT, outcome.getReason());
    }
    if (standing.getVersion().getUnknown()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, SiteLog.LEDGER_LATE);
    }
    return new Receipt.Saved(standing.getVersion().getVersion(), 0);
  }

  /** The outcome of a part that the ledger no longer lists, because this site has logged it. */
  private Outcome settled(long stamp, Standing standing, Deadline deadline) {
    log.replica()
        .await(
            new Mark(standing.getFloor().getPosition(), standing.getFloor().getHash()),
            deadline.left());
    return state
        .contents()
        .notes()
        .outcomeOf(stamp)
        .orElseThrow(() -> new Refusal(Refusal.Kind.UNAVAILABLE, SiteLog.LEDGER_LATE));
  }

  /** Whether this site has had a part of the correction that names the other site. */
  public boolean mayHaveHadPart(String correctionId, String otherSite) {
    // A loss takes notes too. The ledger then judges the part's sites.
    return state.contents().notes().mention(correctionId, otherSite)
        || state.contents().progress().enrolment().getLosses() > 0;
  }

  /** Withdraws a correction for good, or refuses with {@code CONFLICT} if it has taken effect. */
  public void withdraw(String correctionId) {
    if (log.withdraw(correctionId, Deadline.after(TIMEOUT)).getState() == Outcome.State.RELEASED) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "the correction has taken effect; undo it with another that has higher revisions");
    }
  }

  private Write.Builder writeOf(EncodedEvents events, boolean ownIds) {
    return Write.newBuilder()
        .setEvents(new ErasureFilter(state).of(events).bytes())
        .setOwnIds(ownIds);
  }

  private static Write attemptAt(Write.Builder write, boolean followsDecisions) {
    return write
        .setNonce(ThreadLocalRandom.current().nextLong())
        .setFollowsDecisions(followsDecisions)
        .build();
  }

  /** The leader gathers the small writes of the whole site, which makes for fewer entries. */
  private Logged logWrite(Write write, Deadline deadline) {
    if (write.getSerializedSize() <= MAX_FORWARDED_BYTES) {
      return log.replica().callLeader(new SmallWrite(write), deadline.left());
    }
    awaitLeader(deadline);
    if (write.getEvents().size() >= LARGE_BYTES) {
      // On this thread, so that its bytes are held no longer than they are charged.
      return log.commitLarge(
          Command.newBuilder().setWrites(Writes.newBuilder().addWrites(write)), deadline);
    }
    return logHere(write, deadline);
  }

  /** A proposal would wait for one too, but without asking for the hospital's consent again. */
  private void awaitLeader(Deadline deadline) {
    var anyLeader =
        new LeaderCall<String>() {
          @Override
          public CompletableFuture<String> send(String leader, Duration timeout) {
            return CompletableFuture.completedFuture(leader);
          }

          @Override
          public String obstacleIn(String leader) {
            return "";
          }

          @Override
          public Duration pause() {
            return LEADER_PAUSE;
          }
        };
    var _ = log.replica().callLeader(anyLeader, deadline.left());
    WriteConsent.require();
  }

  private final class SmallWrite implements LeaderCall<Logged> {
    private final Write write;
    private boolean wasSent;

    SmallWrite(Write write) {
      this.write = write;
    }

    @Override
    public CompletableFuture<Logged> send(String leader, Duration timeout) {
      try {
        WriteConsent.require();
      } catch (Refusal vetoed) {
        // An earlier attempt may have been logged, so its outcome is unknown.
        throw wasSent ? new Refusal(Refusal.Kind.UNAVAILABLE, LATE) : vetoed;
      }
      wasSent = true;
      return log.siblings().isSelf(leader)
          ? CompletableFuture.completedFuture(logHere(write, Deadline.after(timeout)))
          : log.siblings().call(leader, FORWARD, write, timeout);
    }

    @Override
    public String obstacleIn(Logged reply) {
      return reply.getTryAgain();
    }

    @Override
    public Duration pause() {
      return LEADER_PAUSE;
    }
  }

  /** A refusal is final only from a replica that still leads. */
  private Logged logForSibling(Write write, Deadline deadline) {
    try {
      return logHere(write, deadline);
    } catch (Refusal refusal) {
      if (log.replica().isLeader() && log.replica().isServing()) {
        throw refusal;
      }
      return Logged.newBuilder().setTryAgain(String.valueOf(refusal.getMessage())).build();
    }
  }

  private Logged logHere(Write write, Deadline deadline) {
    return batcher.call(write, REQUEST_WEIGHT_BYTES + write.getSerializedSize(), deadline, LATE);
  }

  /** Commits one entry and has it covered, which spares each of its requests from asking. */
  private List<Logged> commitTogether(List<Write> writes) {
    Command.Builder command =
        Command.newBuilder().setWrites(Writes.newBuilder().addAllWrites(writes));
    Applied applied = log.replica().propose(Commands.encode(command, log.replica()), TIMEOUT);
    List<Logged.Builder> results =
        Commands.verdicts(applied).stream()
            .map(verdict -> SiteLog.logged(applied.mark(), verdict))
            .toList();
    try {
      log.siblings().requireLedger();
      long version =
          log.siblings().cover(applied.mark(), Deadline.after(MOST_WAIT_FOR_REPORT)).getVersion();
      results.forEach(result -> result.setVersion(version));
    } catch (Refusal _) {
      // Each request goes on waiting by itself, and learns the reason if there is one.
    }
    return results.stream().map(Logged.Builder::build).toList();
  }
}
