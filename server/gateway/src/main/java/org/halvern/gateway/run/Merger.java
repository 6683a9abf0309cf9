package org.halvern.gateway.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.halvern.gateway.flow.Assignment;
import org.halvern.gateway.flow.FlowControl;
import org.halvern.gateway.flow.Jam;
import org.halvern.gateway.flow.Progress;
import org.halvern.gateway.flow.Rounds;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Merge;
import org.halvern.match.merge.NewMembers;
import org.halvern.match.merge.Part;
import org.halvern.match.merge.Sites;
import org.halvern.match.merge.Strategy;
import org.halvern.match.wire.Slice;
import org.halvern.match.wire.Workers;
import org.halvern.model.Directory;
import org.halvern.model.Refusal;
import org.halvern.model.Snapshot;
import org.halvern.model.Withdrawals;
import org.halvern.node.Deadline;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.rpc.Failures;
import org.halvern.node.rpc.RpcClient;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.SummaryCall;
import org.halvern.node.summaries.SummaryReply;
import org.halvern.node.work.MemoryBudget;
import org.halvern.node.work.NodeThreads;
import org.halvern.node.work.Scheduler;

/** Merges parts on this gateway's connections, cores and memory. */
public final class Merger {
  /** A reply is held as it came, unpacked, and indexed by patient. */
  private static final int HEAP_PER_REPLY_BYTE = 3;

  /** Each byte of a question stands for about one fragment, which the merge keeps track of. */
  private static final int HEAP_PER_REQUEST_BYTE = 16;

  /** A lagging replica first gets only a moment, since a sibling probably has the version. */
  private static final int FIRST_VERSION_WAIT_MILLIS = 50;

  private static final int LATER_VERSION_WAIT_MILLIS = 1000;

  /** Nobody asks how far a part has got before this, so its rounds are not worth a message. */
  private static final Duration UNWATCHED = Duration.ofMillis(300);

  /**
   * Virtual threads are not preempted, so on those a few merges would hold every carrier, and with
   * them the threads that must answer by a deadline. Admission bounds how many there are.
   */
  private static final Executor THREADS = NodeThreads.pool("merge-");

  /**
   * On a test's small data, the cheapest strategy never reaches the later rounds. A random one does
   * but is slower, so only fault tests turn it on (journal/checking-the-new-engine.md).
   */
  private static final Strategy.Chooser CHOOSER =
      Boolean.getBoolean("halvern.gateway.anyStrategy")
          ? (plan, unit, sizes) -> Strategy.any(plan, unit, sizes, ThreadLocalRandom.current())
          : Strategy::cheapest;

  /** Carries a call to a replica. */
  @FunctionalInterface
  public interface Caller {
    CompletableFuture<SummaryReply> call(
        NodeConfig replica,
        SummaryCall call,
        Duration timeout,
        boolean bulk,
        RpcClient.Notes notes);

    static Caller over(RpcClient rpc) {
      return (replica, call, timeout, bulk, notes) ->
          rpc.callWithNotes(replica, SiteCalls.SUMMARIZE, call, timeout, bulk, notes);
    }
  }

  private record Served(NodeConfig replica, SummaryReply reply) implements Rounds.Effort {
    @Override
    public long coreNanos() {
      return MICROSECONDS.toNanos(reply.getSpentMicros());
    }

    @Override
    public long leastNanos() {
      return MICROSECONDS.toNanos(reply.getLeastMicros());
    }
  }

  private final FlowControl flow;
  private final Caller caller;
  private final Scheduler scheduler;
  private final MemoryBudget budget;
  private final Set<Merging> merges = ConcurrentHashMap.newKeySet();

  public Merger(FlowControl flow, Caller caller, Scheduler scheduler, MemoryBudget budget) {
    this.flow = flow;
    this.caller = caller;
    this.scheduler = scheduler;
    this.budget = budget;
  }

  /**
   * Cancelling the future stops the work, here and at the sites.
   *
   * @param keep charges the members and curves, which outlive the merge
   */
  CompletableFuture<Findings> start(
      Setting setting, Assignment assignment, Consumer<Progress> progress, LongConsumer keep) {
    Merging merging =
        new Merging(setting, flow.rounds(assignment, setting.patients(), progress), progress, keep);
    merging.event.guessedCost = assignment.priority().costNanos();
    merging.event.part = assignment.part();
    THREADS.execute(() -> merging.run(setting.part(assignment)));
    return merging.findings;
  }

  /** The memory of the parts of one query that are being merged here. */
  public long bytesHeldFor(Setting query) {
    return merges.stream()
        .filter(merging -> merging.setting.salt() == query.salt())
        .mapToLong(merging -> merging.memory.heldBytes())
        .sum();
  }

  private final class Merging implements Workers {
    private final Setting setting;
    private final Rounds rounds;
    private final Consumer<Progress> watcher;
    private final Deadline quick = Deadline.after(UNWATCHED);
    private final LongConsumer keep;
    private final MemoryBudget.Account memory = budget.open();
    private final CompletableFuture<Findings> findings = new CompletableFuture<>();

    private final MergeEvent event = new MergeEvent();
    private int roundsAsked;

    Merging(Setting setting, Rounds rounds, Consumer<Progress> watcher, LongConsumer keep) {
      this.watcher = watcher;
      this.keep = keep;
      this.setting = setting;
      this.rounds = rounds;
      event.query = Long.hashCode(setting.salt());
      event.begin();
    }

    void run(Part part) {
      merges.add(this);
      try (memory) {
        Setting earlier = setting.earlier();
        findings.complete(
            earlier == null
                ? merge(setting).run(part)
                : NewMembers.of(merge(earlier), merge(setting), part));
        event.commit();
      } catch (Throwable failure) {
        findings.completeExceptionally(Failures.unwrap(failure));
      } finally {
        merges.remove(this);
      }
    }

    private Merge merge(Setting of) {
      return new Merge(
          of.plan(),
          of.snapshot(),
          of.directory().join(),
          new Replicas(of.snapshot(), of.directory().join()),
          this,
          CHOOSER,
          System::nanoTime);
    }

    @Override
    public void run(int count, IntConsumer task) {
      Scheduler.Job job = scheduler.job(rounds.priorityAfter(roundsAsked), findings::isDone);
      job.run(count, task);
      rounds.waited(job.waitedNanos());
      event.coreTime += job.spentNanos();
      event.waitedForCores += job.waitedNanos();
    }

    @Override
    public void keep(long bytes) {
      if (!findings.isDone()) {
        keep.accept(bytes);
      }
    }

    @Override
    public void hold(long bytes) {
      if (!charge(bytes)) {
        throw new CancellationException();
      }
    }

    @Override
    public void release(long heldBytes) {
      memory.shrinkBy(heldBytes);
    }

    /**
     * A replica without the plan says so at once. That would win against the one that is at work,
     * and cost the whole round again. So one that has not answered before is sent the plan.
     */
    private final class Replicas implements Sites {
      private final Snapshot snapshot;
      private final Directory directory;
      private final Map<String, NodeConfig> lastAnswered = new ConcurrentHashMap<>();

      Replicas(Snapshot snapshot, Directory directory) {
        this.directory = directory;
        this.snapshot = snapshot;
      }

      @Override
      public Map<String, Slice> ask(Map<String, Slice> requests) {
        return ask(requests, site -> requireNonNull(requests.get(site)));
      }

      @Override
      public Map<String, Slice> ask(Map<String, Slice> requests, Function<String, Slice> withPlan) {
        Map<String, Served> replies =
            round(
                snapshot,
                directory,
                requests,
                (site, replica) ->
                    replica.equals(lastAnswered.get(site))
                        ? requireNonNull(requests.get(site))
                        : withPlan.apply(site));
        replies.forEach((site, served) -> lastAnswered.put(site, served.replica));
        return Maps.transformValues(replies, served -> Slices.of(served.reply.getReply()));
      }
    }

    private Map<String, Served> round(
        Snapshot snapshot,
        Directory directory,
        Map<String, Slice> requests,
        BiFunction<String, NodeConfig, Slice> sent) {
      long bytes = requests.values().stream().mapToLong(Slice::size).sum();
      requests.values().forEach(request -> SiteCalls.checkSize(request.size()));
      hold(HEAP_PER_REQUEST_BYTE * bytes);
      roundsAsked++;
      CompletableFuture<Map<String, Served>> round =
          rounds.ask(
              requests.keySet(),
              bytes,
              (replica, call, progress) ->
                  call(
                      snapshot,
                      directory,
                      replica,
                      call,
                      sent.apply(call.site(), replica),
                      progress));
      var _ = findings.whenComplete((_, _) -> round.cancel(false));
      Map<String, Served> replies = round.join();
      if (quick.passed()) {
        watcher.accept(new Progress.Advance(roundsAsked));
      }
      return replies;
    }

    private CompletableFuture<Served> call(
        Snapshot snapshot,
        Directory directory,
        NodeConfig replica,
        Rounds.Call call,
        Slice request,
        Consumer<Progress> progress) {
      SiteCalls.checkSize(request.size());
      SiteCallEvent traced = trace(replica, call, request);
      SummaryCall envelope =
          SummaryCall.newBuilder()
              .setSite(call.site())
              .setAudit(setting.audit())
              .setVersion(SiteCalls.encode(requireNonNull(snapshot.sites().get(call.site()))))
              .setPatientOrder(requireNonNull(directory.sites().get(call.site())).order())
              .setPatienceMillis(
                  call.hasAlternative() ? FIRST_VERSION_WAIT_MILLIS : LATER_VERSION_WAIT_MILLIS)
              .setAgeMicros(NANOSECONDS.toMicros(call.priority().ageNanos()))
              .setCostMicros(NANOSECONDS.toMicros(call.priority().costNanos()))
              .setUnaskedBytes(call.unaskedBytes())
              .setRequest(Slices.wrap(request))
              .build();
      CompletableFuture<SummaryReply> reply =
          caller.call(
              replica,
              envelope,
              setting.end().left(),
              /* bulk= */ call.priority().isHeavy(),
              new RpcClient.Notes() {
                @Override
                public void accept(byte[] note, Runnable consent) {
                  int offered = SiteCalls.offeredBytes(note);
                  charge((long) HEAP_PER_REPLY_BYTE * offered);
                  progress.accept(
                      offered == 0
                          ? new Progress.Working()
                          : new Progress.Offer(offered, traced.timed(consent)));
                }

                @Override
                public void linkIsFull() {
                  progress.accept(new Progress.Working());
                }
              });
      return Futures.map(
          reply,
          served -> {
            traced.commit(served);
            if (served.getErasedPatients()
                > setting.snapshot().directory().withdrawals().erased()) {
              findings.completeExceptionally(Withdrawals.erasedMeanwhile());
            }
            int size = served.getReply().size();
            charge(size > call.unaskedBytes() ? 0 : (long) HEAP_PER_REPLY_BYTE * size);
            return new Served(replica, served);
          });
    }

    private SiteCallEvent trace(NodeConfig replica, Rounds.Call call, Slice request) {
      SiteCallEvent traced = new SiteCallEvent();
      traced.query = event.query;
      traced.part = event.part;
      traced.round = roundsAsked;
      traced.heavy = call.priority().isHeavy();
      traced.replica = replica.name();
      traced.requestBytes = request.size();
      traced.begin();
      return traced;
    }

    /** A shortage here ends the part. It is no failure of the replica. */
    private boolean charge(long bytes) {
      try {
        memory.charge(bytes);
        return true;
      } catch (Refusal shortage) {
        rounds.ranShortOfMemory();
        findings.completeExceptionally(
            merges.size() > 1 ? shortage : new Jam(shortage, memory.heldBytes() + bytes));
        return false;
      }
    }
  }
}
