package org.halvern.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.halvern.gateway.codes.KnownTotals;
import org.halvern.gateway.privacy.BlurredProbes;
import org.halvern.gateway.privacy.Disclosure;
import org.halvern.gateway.run.Question;
import org.halvern.language.ParsedQuery;
import org.halvern.ledger.BlurKeys;
import org.halvern.match.plan.Plan;
import org.halvern.match.plan.Planner;
import org.halvern.model.Cancellation;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.Snapshot;
import org.halvern.model.Withdrawals;
import org.halvern.model.query.Census;
import org.halvern.model.query.Threshold;
import org.halvern.node.Deadline;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.jspecify.annotations.Nullable;

/** Whoever sent a request: how their query is planned, and what their token lets them see. */
final class Asker {
  /**
   * Virtual threads are not preempted. On those, a surge's planning would keep its later requests
   * from even being read, and then go on past their deadlines.
   */
  private static final ExecutorService PLANNERS =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("plan-", 1).daemon().factory());

  /** Less than what is kept back for an answer's delivery. */
  private static final Duration MOST_WAIT_TO_NOTE = Duration.ofMillis(100);

  /** The mean of {@link #ballastOwed()}: that of a few thousand members. */
  private static final int MEAN_BALLAST_BYTES = 256 << 10;

  /**
   * Each row of attrition or of sites has noise of its own, so a long table can be averaged like as
   * many queries. An everyday one counts as one.
   */
  private static final int ROWS_PER_QUERY = 5;

  private static final SecureRandom BALLAST = new SecureRandom();

  private final Principal principal;
  private final Planner.Output output;
  private final KnownTotals totals;
  private final BlurKeys keys;
  private final SpentTokens spent;
  private @Nullable Blurring blurring;
  private @Nullable Threshold commonUnits;

  /** Those of the last answer. */
  private Withdrawals.Id withdrawals = Withdrawals.Id.NONE;

  private int mostMiscounted;

  /** As the ledger knows the question, once {@link #noted} is done. */
  private boolean isUnfinished;

  private CompletableFuture<?> noted = CompletableFuture.completedFuture(true);

  /** Written after {@link #blurring}, and so publishes that to other threads. */
  private volatile @Nullable String paidSnapshot;

  /** What was paid gives an early count or is refunded, but not both. */
  private final AtomicBoolean isClaimed = new AtomicBoolean();

  private boolean isRefundable = true;
  private boolean isEarly;

  private Duration longestPause = Disclosure.USUAL_LONGEST_PAUSE;
  private boolean hasPaused;

  /** Negative until it is drawn. */
  private long ballastOwed = -1;

  private record Blurring(Disclosure disclosure, long question, int paid) {}

  Asker(
      Principal principal,
      Planner.Output output,
      KnownTotals totals,
      BlurKeys keys,
      SpentTokens spent) {
    this.spent = spent;
    this.output = output;
    this.principal = principal;
    this.totals = totals;
    this.keys = keys;
  }

  /**
   * It may block, and may refuse.
   *
   * @param query as the snapshot reads it, and expanded
   */
  Question plan(ParsedQuery query, QueryBody request, Snapshot snapshot, Deadline deadline) {
    UnaryOperator<Plan> adapt = pay(query, request, snapshot, deadline);
    return planned(
        () ->
            Question.of(
                query,
                request.members(),
                request.rows(),
                output,
                totals.latest()::eventsPerPatient,
                plan -> adapt.apply(withTables(plan, query, request))),
        deadline);
  }

  /** What must be asked before {@link #plan}, if {@link #needsUnitsFor} the query. */
  Question planUnits(ParsedQuery query, QueryBody request, Snapshot snapshot, Deadline deadline) {
    UnaryOperator<Plan> adapt = pay(query, request, snapshot, deadline);
    return planned(() -> Question.ofUnits(query, adapt), deadline);
  }

  /**
   * No refusal may tell a blurred token of a rare unit, so its comparisons are made in the common
   * one, which their reading names.
   */
  boolean needsUnitsFor(ParsedQuery query) {
    return (Disclosure.blursFor(principal) || commonUnits != null) && query.leavesUnitsOpen();
  }

  /** From now on it compares as a blurred token does, though its answer stays exact. */
  void turnToCommonUnits(Deadline deadline) {
    BlurKeys.Grant free = BlurKeys.await(keys.spendQuery("", 0, 1), deadline);
    commonUnits = Disclosure.blurred(free.key().toByteArray()).threshold();
  }

  /** Refuses a query whose text alone asks more than the token may know. */
  void checkMayAsk(ParsedQuery query) {
    if (query.namesSites()) {
      principal.require(Permission.SITES);
    }
    if (Disclosure.blursFor(principal)) {
      ReportsWriter.checkCanBeBlurred(query.query().reports());
    }
  }

  /** As much of the query as is asked for. */
  ParsedQuery partOf(ParsedQuery query) {
    return isEarly ? query.withoutReports() : query;
  }

  private UnaryOperator<Plan> pay(
      ParsedQuery query, QueryBody request, Snapshot snapshot, Deadline deadline) {
    int rows =
        (request.attrition() ? query.stages().size() : 0)
            + (request.sites().bySite() ? snapshot.sites().size() : 0)
            + request.time().rows(query, snapshot)
            + ReportsWriter.rows(query.query().reports(), snapshot.sites().size());
    int weight =
        Math.max(1, Math.ceilDiv(rows, ROWS_PER_QUERY))
            + (request.impact() ? query.criterionCount() : 0);
    UnaryOperator<Plan> adapt = adapter(request, weight, snapshot, deadline);
    paidSnapshot = snapshot.id();
    return adapt;
  }

  /** For the count alone, on the snapshot of {@code newSince}. The request has been paid for. */
  Question planEarlier(ParsedQuery query, QueryBody request, Snapshot snapshot, Deadline deadline) {
    UnaryOperator<Plan> adapt = adapter(request, 0, snapshot, deadline);
    return planned(
        () ->
            Question.of(
                query,
                false,
                Question.Rows.NONE,
                Planner.Output.NONE,
                totals.latest()::eventsPerPatient,
                adapt),
        deadline);
  }

  /** The id of the snapshot, once the request has it and is paid for. For any thread. */
  @Nullable String paidSnapshot() {
    return paidSnapshot;
  }

  /** One who asks for the count alone on {@link #paidSnapshot}, and pays nothing. Only once. */
  @Nullable Asker forEarlyCount() {
    if (isClaimed.getAndSet(true)) {
      return null;
    }
    var early = new Asker(principal, Planner.Output.NONE, totals, keys, spent);
    early.blurring = blurring;
    early.isEarly = true;
    return early;
  }

  private static Plan withTables(Plan plan, ParsedQuery query, QueryBody request) {
    Plan bySite = request.sites().bySite() ? plan.bySite() : plan;
    return request.time().coverage() ? Coverage.addedTo(bySite, query) : bySite;
  }

  private static <T> T planned(Supplier<T> plan, Deadline deadline) {
    CompletableFuture<T> planned = new CompletableFuture<>();
    Runnable planning = () -> planned.complete(plan.get());
    Future<?> task = PLANNERS.submit(() -> Cancellation.run(planned::isCancelled, planning));
    try {
      deadline.await(task, "this gateway could not plan the query in time; try again");
      return planned.join();
    } finally {
      task.cancel(false);
      planned.cancel(false);
    }
  }

  private UnaryOperator<Plan> adapter(
      QueryBody request, int weight, Snapshot snapshot, Deadline deadline) {
    if (!Disclosure.blursFor(principal)) {
      Threshold common = commonUnits;
      return plan ->
          common == null ? plan : plan.forBlurring(BlurredProbes.of(plan.probes(), common));
    }
    Threshold threshold = startBlurring(request, weight, snapshot, deadline).disclosure.threshold();
    return plan -> plan.forBlurring(BlurredProbes.of(plan.probes(), threshold));
  }

  /** A request that waits for a site is one query, however often it is tried. */
  private Blurring startBlurring(
      QueryBody request, int weight, Snapshot snapshot, Deadline deadline) {
    if (blurring == null) {
      long question = questionOf(request, snapshot);
      BlurKeys.Grant grant = spend(request, question, weight, deadline);
      isUnfinished = grant.wasUnfinished();
      Disclosure disclosure = Disclosure.blurred(grant.key().toByteArray());
      blurring = new Blurring(disclosure, question, isUnfinished ? 0 : weight);
    }
    return blurring;
  }

  /**
   * Before the request is audited. Refuses it if the token seems spent, and the ledger agrees.
   *
   * @param unaudited gives the snapshot that the request is likely to get
   */
  void requireAllowance(QueryBody request, Supplier<Snapshot> unaudited, Deadline deadline) {
    if (blurring != null || !Disclosure.blursFor(principal)) {
      return;
    }
    spent
        .weightToCheck(name(), request)
        .ifPresent(
            weight -> {
              long question = questionOf(request, unaudited.get());
              if (!spend(request, question, weight, deadline).wasUnfinished()) {
                spent.noteAllowed(name());
                deadline.await(keys.refund(name(), weight), "the ledger did not answer in time");
              }
            });
  }

  private BlurKeys.Grant spend(QueryBody request, long question, int weight, Deadline deadline) {
    try {
      return BlurKeys.await(keys.spendQuery(name(), question, weight), deadline);
    } catch (Refusal refusal) {
      if (refusal.code() == ErrorCode.DAILY_LIMIT) {
        spent.noteRefused(name(), request, weight);
      }
      throw refusal;
    }
  }

  private static long questionOf(QueryBody request, Snapshot snapshot) {
    return Hashing.sha256()
        .hashUnencodedChars(
            snapshot.id()
                + snapshot.sites().keySet()
                + request.options()
                + request.time().newSince().orElse("")
                + request.text())
        .asLong();
  }

  /** Makes asking the same again free while it is unfinished, and no longer. */
  void noteOutcome(boolean unfinished) {
    if (blurring == null || unfinished == isUnfinished) {
      return;
    }
    isUnfinished = unfinished;
    long question = blurring.question;
    tellLedger(() -> keys.noteOutcome(name(), question, unfinished));
  }

  void noteRefused(Refusal refusal) {
    // These two turn on the cohort's size, so they are paid for like an answer.
    if (refusal.code() == ErrorCode.TOO_COSTLY || refusal.code() == ErrorCode.SHORT_OF_MEMORY) {
      noteOutcome(/* unfinished= */ false);
    } else if (refusal.code() == ErrorCode.OVERLOADED && !isEarly) {
      refund();
    }
  }

  /** For a refusal that tells nothing of any patient. After an early count, the rest is owed. */
  private void refund() {
    int paid = blurring == null ? 0 : blurring.paid;
    if (isClaimed.getAndSet(true)) {
      noteOutcome(/* unfinished= */ true);
    } else if (paid > 0 && isRefundable) {
      tellLedger(() -> keys.refund(name(), paid));
    }
  }

  /** For a query that was stopped. That it had not ended by then may turn on patients' data. */
  void forgoRefund() {
    isRefundable = false;
  }

  private void tellLedger(Supplier<CompletableFuture<Boolean>> note) {
    noted = noted.handle((_, _) -> true).thenCompose(_ -> note.get());
    try {
      Deadline.after(MOST_WAIT_TO_NOTE).await(noted, "the ledger is slow");
    } catch (Refusal _) {
      // The answer is due, and the note may yet arrive.
    }
  }

  /**
   * Memory that an attempt is charged for no purpose. Whether it is refused for lack of memory
   * would otherwise tell a blurred token its cohort's exact size, at a limit which that token can
   * move. It is drawn once the query is paid for, or a token could draw until it got little.
   */
  long ballastOwed() {
    if (ballastOwed < 0) {
      ballastOwed =
          disclosure().blurs() ? (long) (MEAN_BALLAST_BYTES * BALLAST.nextExponential()) : 0;
    }
    return ballastOwed;
  }

  /** It stays charged until the request ends. */
  void noteBallastCharged() {
    ballastOwed = 0;
  }

  /** Before the query is paid for. It refuses one whose pause would not fit its time limit. */
  void fitPause(ParsedQuery query, QueryBody request, Deadline deadline) {
    if (!Disclosure.blursFor(principal)) {
      return;
    }
    Duration work =
        planned(() -> Question.workOnOnePatient(query, request.rows(), output), deadline);
    int snapshots = request.time().newSince().isPresent() ? 2 : 1;
    longestPause = Disclosure.longestPause(work.multipliedBy(snapshots));
    if (longestPause.compareTo(Comparators.max(request.timeout(), Disclosure.USUAL_LONGEST_PAUSE))
        > 0) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "with blurred counts, a query this long first pauses for up to %d ms; raise \"timeoutMs\", or shorten the query"
              .formatted(longestPause.toMillis() + 1));
    }
  }

  /** For each attempt. Only the one that was paid for gets a new draw. */
  Duration pause() {
    if (blurring == null) {
      return Duration.ZERO;
    }
    boolean isFree = hasPaused || blurring.paid == 0;
    hasPaused = true;
    return isFree
        ? blurring.disclosure.fixedPause(longestPause, blurring.question)
        : blurring.disclosure.pause(longestPause, BALLAST);
  }

  /** Once the query is planned. */
  Disclosure disclosure() {
    return Disclosure.blursFor(principal)
        ? requireNonNull(blurring).disclosure.after(withdrawals).allowingFor(mostMiscounted)
        : Disclosure.EXACT;
  }

  /** An earlier list of members, less the certain ones, would be the missing site's patients. */
  boolean seesCertainMembers() {
    return principal.may(Permission.ADMIN);
  }

  void require(Permission permission) {
    principal.require(permission);
  }

  String name() {
    return principal.name();
  }

  KnownTotals totals() {
    return totals;
  }

  /** Refuses a comparison or a count that the stored data make unsound. */
  QueryResult checked(QueryResult answer, QueryBody request) {
    if (request.recruit()) {
      Recruitment.checkData(answer);
      return answer;
    }
    long unclear = check(answer.query(), answer.census(), answer, 0);
    if (answer.question().earlier() instanceof Question.Earlier(String _, Question earlier)) {
      var _ =
          check(
              earlier.query(),
              answer.findings().census(earlier.plan().plan.probes(), /* ofEarlier= */ true),
              answer,
              unclear);
    }
    mostMiscounted = answer.question().plan().plan.probes().mostMiscounted();
    withdrawals = answer.snapshot().directory().withdrawals();
    return answer;
  }

  private static long check(ParsedQuery query, Census census, QueryResult answer, long unclear) {
    query.dataChecks().checkUnits(census, answer.isComplete());
    query.dataChecks().checkConcepts(census);
    return query.dataChecks().addUnclearPatients(census, unclear);
  }
}
