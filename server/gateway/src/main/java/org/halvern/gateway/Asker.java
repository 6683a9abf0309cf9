package org.halvern.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
import org.halvern.model.Snapshot;
import org.halvern.model.query.Census;
import org.halvern.model.query.Probes;
import org.halvern.node.Deadline;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.jspecify.annotations.Nullable;

/** Whoever sent a request: how their query is planned, and what their token lets them see. */
final class Asker {
  /** How long a site that has changed may hold a blurred query up with its totals. */
  private static final Duration MOST_WAIT_FOR_TOTALS = Duration.ofSeconds(1);

  /**
   * Virtual threads are not preempted. On those, a surge's planning would keep its later requests
   * from even being read, and then go on past their deadlines.
   */
  private static final ExecutorService PLANNERS =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("plan-", 1).daemon().factory());

  private final Principal principal;
  private final Planner.Output output;
  private final KnownTotals totals;
  private final BlurKeys keys;
  private @Nullable Blurring blurring;

  private record Blurring(Disclosure disclosure, CommonCodes common) {}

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
    UnaryOperator<Plan> adapt = adapter(snapshot, deadline);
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

  private UnaryOperator<Plan> adapter(Snapshot snapshot, Deadline deadline) {
    if (!Disclosure.blursFor(principal)) {
      return plan -> plan;
    }
    CommonCodes common = startBlurring(snapshot, deadline).common;
    return plan -> plan.forBlurring(common.limit(plan.probes(), deadline));
  }

  /** A request that waits for a site is one query, however often it is tried. */
  private Blurring startBlurring(Snapshot snapshot, Deadline deadline) {
    if (blurring == null) {
      Future<byte[]> key = keys.spendQuery(principal.name());
      NetworkCodes codes =
          totals.renewedFor(
              snapshot, Comparators.min(MOST_WAIT_FOR_TOTALS, deadline.left().dividedBy(8)));
      blurring = new Blurring(Disclosure.blurred(BlurKeys.await(key, deadline)), codes.common());
    }
    return blurring;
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

  Census census(QueryResult answer) {
    Probes probes = answer.question().plan().plan.probes();
    Census census = answer.findings().census(probes);
    if (blurring != null) {
      blurring.common.hideRareUnits(census, probes);
    }
    return census;
  }

  /** Refuses a comparison that the stored units make unsound. */
  QueryResult checked(QueryResult answer) {
    answer.query().dataChecks().checkUnits(census(answer), answer.isComplete());
    return answer;
  }
}
