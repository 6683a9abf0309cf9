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
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.halvern.gateway.codes.CommonCodes;
import org.halvern.gateway.codes.KnownTotals;
import org.halvern.gateway.codes.NetworkCodes;
import org.halvern.gateway.privacy.Disclosure;
import org.halvern.gateway.run.Question;
import org.halvern.language.ParsedQuery;
import org.halvern.ledger.BlurKeys;
import org.halvern.match.plan.Plan;
import org.halvern.match.plan.Planner;
import org.halvern.model.Cancellation;
import org.halvern.model.Refusal;
import org.halvern.model.Snapshot;
import org.halvern.model.query.Probes;
import org.halvern.node.Deadline;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.jspecify.annotations.Nullable;

/** Whoever sent a request: how their query is planned, and what their token lets them see. */
final class Asker {
  /** How long a site that has changed may hold a blurred query up with its totals. */
  private static final Duration MOST_WAIT_FOR_TOTALS = Duration.ofSeconds(1);

  private static final Duration TOTALS_POLL = Duration.ofMillis(100);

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

  /** The mean of {@link #ballastBytes}: that of a few thousand members. */
  private static final int MEAN_BALLAST_BYTES = 256 << 10;

  /**
   * Each row of attrition has noise of its own, so a long table can be averaged like as many
   * queries. An everyday one counts as one.
   */
  private static final int ROWS_PER_QUERY = 5;

  private static final SecureRandom BALLAST = new SecureRandom();

  private final Principal principal;
  private final Planner.Output output;
  private final KnownTotals totals;
  private final BlurKeys keys;
  private @Nullable Blurring blurring;
  private boolean lackedTotals;

  /** As the ledger knows the question, once {@link #noted} is done. */
  private boolean isUnfinished;

  private CompletableFuture<?> noted = CompletableFuture.completedFuture(true);

  private record Blurring(Disclosure disclosure, CommonCodes common, long question, int paid) {}

  Asker(Principal principal, Planner.Output output, KnownTotals totals, BlurKeys keys) {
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
    int weight = request.attrition() ? Math.ceilDiv(query.stages().size(), ROWS_PER_QUERY) : 1;
    UnaryOperator<Plan> adapt = adapter(request, weight, snapshot, deadline);
    CompletableFuture<Question> planned = new CompletableFuture<>();
    Runnable planning =
        () ->
            planned.complete(
                Question.of(
                    query,
                    request.members(),
                    request.attrition(),
                    output,
                    totals.latest()::eventsPerPatient,
                    adapt));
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
      return plan -> plan;
    }
    CommonCodes common = startBlurring(request, weight, snapshot, deadline).common;
    return plan -> plan.forBlurring(common.limit(plan.probes(), deadline));
  }

  /** A request that waits for a site is one query, however often it is tried. */
  private Blurring startBlurring(
      QueryBody request, int weight, Snapshot snapshot, Deadline deadline) {
    if (blurring == null) {
      long question =
          Hashing.sha256()
              .hashUnencodedChars(snapshot.id() + request.options() + request.text())
              .asLong();
      Future<BlurKeys.Grant> asked = keys.spendQuery(principal.name(), question, weight);
      NetworkCodes codes =
          totals.renewedFor(
              snapshot, Comparators.min(MOST_WAIT_FOR_TOTALS, deadline.left().dividedBy(8)));
      BlurKeys.Grant grant = BlurKeys.await(asked, deadline);
      isUnfinished = grant.wasUnfinished();
      lackedTotals = !codes.lacking(snapshot).isEmpty();
      Disclosure disclosure = Disclosure.blurred(grant.key().toByteArray());
      blurring =
          new Blurring(
              disclosure,
              codes.common(disclosure.threshold()),
              question,
              isUnfinished ? 0 : weight);
    }
    return blurring;
  }

  /**
   * Whether a complete answer took codes or units for rare only for want of some site's totals, and
   * so must be planned and asked again. It may wait for those, and may refuse.
   */
  boolean mustAskAgain(QueryResult answer, Deadline deadline) throws InterruptedException {
    if (!lackedTotals || !answer.isComplete()) {
      return false;
    }
    Probes wanted = answer.query().dataChecks().probes();
    if (!CommonCodes.mayLearnFromTotals(wanted, answer.census())) {
      return false;
    }
    awaitTotals(answer.snapshot(), deadline);
    Deadline soon = Deadline.after(Comparators.max(deadline.left(), TOTALS_POLL));
    return CommonCodes.askMore(
        requireNonNull(blurring).common.limit(wanted, soon),
        answer.question().plan().plan.probes(),
        answer.census());
  }

  /** Waits half of the time that is left for every site's totals, which later plans then go by. */
  private void awaitTotals(Snapshot snapshot, Deadline deadline) throws InterruptedException {
    Deadline end = Deadline.after(deadline.left().dividedBy(2));
    NetworkCodes codes = totals.renewedFor(snapshot, end.leftAtMost(TOTALS_POLL));
    while (!codes.lacking(snapshot).isEmpty()) {
      if (end.passed()) {
        throw new TotalsLacking(codes.lacking(snapshot));
      }
      Thread.sleep(end.leftAtMost(TOTALS_POLL));
      codes = totals.renewedFor(snapshot, end.leftAtMost(TOTALS_POLL));
    }
    Blurring first = requireNonNull(blurring);
    blurring =
        new Blurring(
            first.disclosure,
            codes.common(first.disclosure.threshold()),
            first.question,
            first.paid);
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

  /** For a refusal that tells nothing of any patient. */
  void refund() {
    int paid = blurring == null ? 0 : blurring.paid;
    if (paid > 0) {
      tellLedger(() -> keys.refund(name(), paid));
    }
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
   * move.
   */
  long ballastBytes() {
    return disclosure().blurs() ? (long) (MEAN_BALLAST_BYTES * BALLAST.nextExponential()) : 0;
  }

  /** Once the query is planned. */
  Disclosure disclosure() {
    return Disclosure.blursFor(principal) ? requireNonNull(blurring).disclosure : Disclosure.EXACT;
  }

  /** An earlier list of members, less the certain ones, would be the missing site's patients. */
  boolean seesCertainMembers() {
    return principal.may(Permission.ADMIN);
  }

  String name() {
    return principal.name();
  }

  KnownTotals totals() {
    return totals;
  }

  /** Refuses a comparison or a count that the stored data make unsound. */
  QueryResult checked(QueryResult answer) {
    answer.query().dataChecks().checkUnits(answer.census(), answer.isComplete());
    answer.query().dataChecks().checkConcepts(answer.census());
    return answer;
  }
}
