package org.halvern.site.query;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.halvern.match.site.SiteMatcher;
import org.halvern.match.site.SitePatients;
import org.halvern.match.wire.RecordCodec;
import org.halvern.match.wire.Reply;
import org.halvern.match.wire.Request;
import org.halvern.match.wire.Slice;
import org.halvern.model.Cancellation;
import org.halvern.model.HeapShare;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.NodeContext;
import org.halvern.node.rpc.Codec;
import org.halvern.node.rpc.RpcCall;
import org.halvern.node.summaries.Pong;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.SummaryCall;
import org.halvern.node.summaries.SummaryReply;
import org.halvern.node.work.MemoryBudget;
import org.halvern.node.work.NodeThreads;
import org.halvern.node.work.Priority;
import org.halvern.node.work.Scheduler;
import org.halvern.node.work.WakeDelay;
import org.halvern.site.sent.Outflow;
import org.halvern.site.state.SiteViews;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.PatientTable;
import org.halvern.storage.StoreView;

/** Serves the rounds of queries on one replica. */
public final class SiteQueries implements AutoCloseable {
  private static final long MEMORY_BYTES = HeapShare.REPLICA_QUERIES.bytes();

  /** Each call has a thread, and is charged so that there are no more of them than this. */
  private static final int MOST_CALLS = 1024;

  /** A request is unpacked, and its reply is built beside it. */
  private static final int HEAP_PER_REQUEST_BYTE = 8;

  /** What a reply tells, for the hospital's record. */
  private static final class Revealed {
    long patients;
    long instants;
  }

  private final String site;
  private final SiteViews views;
  private final Outflow outflow;
  private final SiteMatcher matcher;

  /** By store, which a restore replaces. */
  private final Cache<PatientTable, SitePatients> ranks =
      CacheBuilder.newBuilder().weakKeys().build();

  private final Scheduler scheduler;
  private final WorkingCalls working = new WorkingCalls();
  private final WakeDelay wakeDelay;
  private final Future<?> reports;
  private final AtomicInteger held = new AtomicInteger();

  /** A gateway takes a declined call to another replica, or brings it back after a pause. */
  private final MemoryBudget budget;

  private final PlansInUse plans;

  /**
   * A light call is answered on its own thread. A virtual one would cost more to wake, and keep its
   * carrier from replication meanwhile. The budget bounds how many there are.
   */
  private final Executor callThreads = NodeThreads.pool("query-");

  private final Counter calls;
  private final Counter seconds;

  private SiteQueries(
      NodeContext node,
      SiteViews views,
      MemoryBudget largeWork,
      SiteMatcher.PlanCheck check,
      Outflow outflow) {
    this.outflow = outflow;
    this.matcher = new SiteMatcher(node.self().requireSite(), check);
    this.budget =
        new MemoryBudget(MEMORY_BYTES, "this replica is short of memory", Optional.empty())
            .within(largeWork);
    this.plans = new PlansInUse(largeWork, matcher::forget, views);
    this.site = node.self().requireSite();
    this.views = views;
    this.scheduler = node.scheduler();
    this.wakeDelay = WakeDelay.on(node.timer(), () -> node.cluster().replicas(site).size() > 1);
    this.calls = node.metrics().counter("halvern.site.query.calls");
    this.seconds = node.metrics().counter("halvern.site.query.core.seconds");
    node.metrics().gauge("halvern.site.query.backlog", held);
    long interval = WorkingCalls.INTERVAL.toMillis();
    reports =
        node.timer()
            .scheduleWithFixedDelay(
                NodeThreads.repeatable(this::tick), interval, interval, MILLISECONDS);
  }

  public static SiteQueries serve(
      NodeContext node,
      SiteViews views,
      MemoryBudget largeWork,
      SiteMatcher.PlanCheck check,
      Outflow outflow) {
    SiteQueries queries = new SiteQueries(node, views, largeWork, check, outflow);
    node.rpcServer()
        .handle(SiteCalls.PING, (_, _) -> CompletableFuture.completedFuture(queries.pong(node)));
    node.rpcServer().handle(SiteCalls.ECHO, (bytes, _) -> CompletableFuture.completedFuture(bytes));
    node.rpcServer().handleBlocking(SiteCalls.SUMMARIZE, queries.callThreads, queries::answer);
    return queries;
  }

  @Override
  public void close() {
    reports.cancel(false);
  }

  private Pong pong(NodeContext node) {
    return Pong.ofReplica(
        views.isServing() && node.isWarm(),
        wakeDelay,
        outflow.pause(),
        node.tls().map(tls -> tls.expires().getEpochSecond()).orElse(0L));
  }

  private void tick() {
    working.report();
    if (held.get() > 0 || plans.hasLeftovers()) {
      // Emptying a cache may wait for a call that is filling it, and the reports must not.
      callThreads.execute(plans::makeRoom);
    }
  }

  private SummaryReply answer(SummaryCall envelope, RpcCall call) {
    if (!envelope.getSite().equals(site)) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica belongs to site " + site);
    }
    outflow.requireUnpaused();
    held.incrementAndGet();
    try (MemoryBudget.Account memory = budget.open()) {
      memory.charge(
          MEMORY_BYTES / MOST_CALLS + (long) HEAP_PER_REQUEST_BYTE * envelope.getRequest().size());
      Revealed revealed = new Revealed();
      SummaryReply reply = work(envelope, call, revealed);
      int bytes = reply.getReply().size();
      SiteCalls.checkSize(bytes);
      if (bytes > envelope.getUnaskedBytes()) {
        memory.charge(bytes);
        call.note(SiteCalls.offer(bytes));
        call.awaitConsent();
      } else {
        memory.charge(Math.max(0, bytes - memory.heldBytes()));
      }
      outflow.passSummary(
          call.caller().name(), envelope.getAudit(), bytes, revealed.patients, revealed.instants);
      memory.shrinkTo(bytes);
      call.keepUntilSent(memory.share()::close);
      return reply;
    } finally {
      held.decrementAndGet();
    }
  }

  /**
   * The plan is charged before a view is opened. An earlier view could keep a heavy tail whose
   * flush has just made room for the plan.
   */
  private SummaryReply work(SummaryCall envelope, RpcCall call, Revealed revealed) {
    long arrival = System.nanoTime();
    Request request =
        RecordCodec.decode(Codec.view(envelope.getRequest(), Slice::new), Request.class);
    return plans.holding(
        request.planDigest(),
        matcher.heapBytesOfPlan(request),
        () -> work(envelope, request, call, arrival, revealed));
  }

  private SummaryReply work(
      SummaryCall envelope, Request request, RpcCall call, long arrival, Revealed revealed) {
    Priority priority =
        Priority.aged(
            MICROSECONDS.toNanos(envelope.getAgeMicros()),
            MICROSECONDS.toNanos(envelope.getCostMicros()));
    Scheduler.Job job = scheduler.job(priority, () -> working.isCancelled(call));
    long opening = System.nanoTime();
    SiteVersion version = SiteCalls.decode(envelope.getVersion());
    try (StoreView view = open(version, Duration.ofMillis(envelope.getPatienceMillis()))) {
      working.add(call);
      long openingNanos = System.nanoTime() - opening;
      SitePatients patients = patientsOf(view, version, envelope);
      SummaryReply.Builder reply = SummaryReply.newBuilder();
      int records = RecordCodec.versionOf(Codec.view(envelope.getRequest(), Slice::new));
      // Selectors are also resolved between the job's slices, on this thread.
      Cancellation.run(
          () -> working.isCancelled(call),
          () -> reply.setReply(match(request, records, version, view, patients, job, revealed)));
      return reply
          .setErasedPatients(views.erasedPatients())
          .setSpentMicros(NANOSECONDS.toMicros(job.spentNanos()))
          .setLeastMicros(
              NANOSECONDS.toMicros(System.nanoTime() - arrival - openingNanos - job.waitedNanos()))
          .setOpeningMicros(NANOSECONDS.toMicros(openingNanos))
          .setHeldMicros(NANOSECONDS.toMicros(System.nanoTime() - arrival))
          .build();
    } catch (CorruptStoreException e) {
      views.reportDamage(e);
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica has found a damaged file");
    } finally {
      working.remove(call);
      calls.increment();
      seconds.increment(job.spentNanos() / 1e9);
    }
  }

  private StoreView open(SiteVersion version, Duration mostWait) {
    try {
      return views.open(version, mostWait);
    } catch (Refusal refusal) {
      throw views.contradicts(version)
          ? new Refusal(SiteCalls.NEVER_HERE, "this replica holds another history")
          : refusal;
    }
  }

  /** Replies name patients by rank, so under another order they would name other people. */
  private SitePatients patientsOf(StoreView view, SiteVersion version, SummaryCall envelope) {
    SitePatients patients = ranks.asMap().computeIfAbsent(view.patients(), _ -> new SitePatients());
    patients.catchUp(version.patientCount(), view.patients()::utf8Of);
    if (envelope.hasPatientOrder()
        && envelope.getPatientOrder() != patients.orderOf(version.patientCount())) {
      views.reportOtherPatients(version);
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE, "the gateway's directory and this replica's patients differ");
    }
    return patients;
  }

  private ByteString match(
      Request request,
      int records,
      SiteVersion version,
      StoreView view,
      SitePatients patients,
      Scheduler.Job job,
      Revealed revealed) {
    Reply found = matcher.answer(request, version, view, patients, working.watching(job::run));
    revealed.patients = found.patientsNamed(request);
    revealed.instants = found.instants();
    Slice reply = RecordCodec.encode(found, records);
    return UnsafeByteOperations.unsafeWrap(reply.array(), reply.from(), reply.size());
  }
}
