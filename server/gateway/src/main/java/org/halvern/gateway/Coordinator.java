package org.halvern.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.halvern.formats.atlas.AtlasDefinition;
import org.halvern.gateway.codes.Vocabularies;
import org.halvern.gateway.flow.Assignment;
import org.halvern.gateway.flow.Demand;
import org.halvern.gateway.flow.FlowControl;
import org.halvern.gateway.flow.Sender;
import org.halvern.gateway.run.PartSender;
import org.halvern.gateway.run.Question;
import org.halvern.gateway.run.ReplicaNews;
import org.halvern.gateway.run.Setting;
import org.halvern.language.ParsedQuery;
import org.halvern.language.SavedTexts;
import org.halvern.ledger.Act;
import org.halvern.ledger.Directories;
import org.halvern.ledger.Snapshots;
import org.halvern.match.merge.Findings;
import org.halvern.model.DefinitionLibrary;
import org.halvern.model.Directory;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.Vocabulary;
import org.halvern.model.Withdrawals;
import org.halvern.node.Deadline;
import org.halvern.node.work.MemoryBudget;
import org.halvern.node.work.Scheduler;
import org.jspecify.annotations.Nullable;

/** Takes one query from its text to its answer: parse, get a snapshot, plan, queue, run. */
record Coordinator(
    Snapshots snapshots,
    Directories directories,
    Vocabularies vocabularies,
    Function<Deadline, DefinitionLibrary> definitions,
    Scheduler scheduler,
    FlowControl flow,
    PartSender parts,
    ReplicaNews news,
    RoomWaits room) {

  /** A code of an UNDER: its text, its selector, and their places in lists, sets and the plan. */
  private static final int HEAP_PER_CODE = 200;

  /** Runs outlast the deadline, so that it is always the supervisor that ends them. */
  private static final long RUN_PAST_DEADLINE_NANOS = SECONDS.toNanos(1);

  private static final Duration MOST_KEPT_TO_RUN_AGAIN = Duration.ofMillis(500);

  private static final SecureRandom SALTS = new SecureRandom();

  /**
   * Blocks until there is an answer.
   *
   * @param asker whose share of the gateway the query uses, and who the audit trail names
   * @param memory is left charged with what the answer holds
   */
  QueryResult answer(QueryBody request, Asker asker, MemoryBudget.Account memory, Waiter waiter) {
    long startNanos = waiter.sinceNanos();
    AttemptTime time = AttemptTime.of(request.timeout(), startNanos, waiter.patience());
    LongConsumer charge = bytes -> room.charge(memory, bytes, waiter);
    ParsedQuery written =
        request.atlas().isPresent() ? null : parse(request.text(), charge, startNanos, time);
    if (written != null) {
      asker.checkMayAsk(written);
    }
    SavedTexts saved = written == null ? SavedTexts.NONE : written.saved();
    asker.requireAllowance(request, () -> unaudited(request, time.forStep()), time.forStep());
    Attempt attempt = begin(request, saved, asker, waiter, startNanos);
    ParsedQuery query = asker.partOf(readOn(attempt, written, charge));
    request.sites().check(query, attempt.whole);
    request.checkSuits(query);
    asker.fitPause(query, request, time.last());
    Supplier<QueryResult> run =
        () -> {
          Question question =
              plan(
                  attempt,
                  withUnits(attempt, query, memory),
                  then -> onEarlier(() -> readOn(then, written, charge)));
          return paused(attempt, shorter -> finishInCommonUnits(shorter, question, memory));
        };
    long heldBytes = memory.heldBytes();
    try {
      return run.get();
    } catch (Recruitment.MixedUnits mixed) {
      if (!query.leavesUnitsOpen()) {
        throw mixed;
      }
      // Only a blurred token can have counted this list, and did so in the common units.
      memory.shrinkTo(heldBytes);
      asker.turnToCommonUnits(time.forStep());
      return run.get();
    }
  }

  /** The snapshot that the request would get, on which no answer may rest. */
  private Snapshot unaudited(QueryBody request, Deadline deadline) {
    Snapshot whole =
        request
            .snapshot()
            .map(id -> joined(snapshots.find(id, deadline.left())).snapshot())
            .orElseGet(() -> joined(snapshots.peek(deadline.left())));
    ImmutableSet<String> none = ImmutableSet.of();
    return request.sites().cut(new Snapshots.Found(whole, none, none, none, true)).snapshot();
  }

  /**
   * The pause that hides how long the work took. It comes last, since a wait in the queue would
   * swallow it. The work has that much less time, or a short time limit would tell instead.
   */
  private static QueryResult paused(Attempt attempt, Function<Attempt, QueryResult> work) {
    Duration pause = Comparators.min(attempt.asker.pause(), attempt.time.last().left());
    QueryResult answer;
    try {
      answer = work.apply(attempt.within(attempt.time.less(pause), attempt.earlier));
    } finally {
      attempt.waiter.pause(pause);
    }
    return answer.after(pause);
  }

  private static Question plan(
      Attempt attempt, ParsedQuery query, Function<Attempt, ParsedQuery> readEarlier) {
    Asker asker = attempt.asker;
    Snapshot snapshot = attempt.found.snapshot();
    Question question = asker.plan(query, attempt.request, snapshot, attempt.time.last());
    Attempt then = attempt.earlier;
    if (then == null) {
      return question;
    }
    ParsedQuery earlier = asker.partOf(readEarlier.apply(then)).inUnitsOf(query);
    return question.since(
        new Question.Earlier(
            then.whole.id(),
            asker.planEarlier(earlier, attempt.request, snapshot, attempt.time.last())));
  }

  private static Question planAgain(Attempt attempt, ParsedQuery query, Question asked) {
    return plan(attempt, query, _ -> Objects.requireNonNull(asked.earlier()).question().query());
  }

  /**
   * A site that was too slow for {@link #withUnits} may tell of a common unit only in the answer.
   */
  private QueryResult finishInCommonUnits(
      Attempt attempt, Question question, MemoryBudget.Account memory) {
    ParsedQuery asked = question.query();
    QueryResult answer =
        finish(asked.comparesInAnyUnit() ? attempt.forFirstOfTwoRuns() : attempt, question, memory);
    ParsedQuery due = attempt.asker.needsUnitsFor(asked) ? asked.inUnitsOf(answer.census()) : asked;
    return due.equals(asked)
        ? answer
        : finishInCommonUnits(
            attempt.without(answer.missingSites()), planAgain(attempt, due, question), memory);
  }

  /** Asks the sites for the units that the query leaves open, if the asker needs those. */
  private ParsedQuery withUnits(Attempt attempt, ParsedQuery written, MemoryBudget.Account memory) {
    Asker asker = attempt.asker;
    ParsedQuery query = written;
    // Of two equal comparisons, the second may show only once the first has its unit.
    while (asker.needsUnitsFor(query) && query.dataChecks().lacksUnits()) {
      Question units =
          asker.planUnits(query, attempt.request, attempt.found.snapshot(), attempt.time.last());
      query = query.inUnitsOf(finish(attempt.forUnits(), units, memory).census());
    }
    return query;
  }

  /**
   * The query as the attempt's snapshot reads it, expanded. An ATLAS definition is not written yet.
   */
  private ParsedQuery readOn(Attempt attempt, @Nullable ParsedQuery written, LongConsumer charge) {
    Snapshot snapshot = attempt.found.snapshot();
    Deadline deadline = attempt.time.forStep();
    ParsedQuery query =
        (written != null
                ? written
                : translate(
                    attempt.request.atlas().orElseThrow(),
                    snapshot,
                    charge,
                    attempt.startNanos,
                    attempt.time))
            .onSnapshot(snapshot.rules(), snapshot.today());
    try {
      query = expand(query, snapshot, charge, deadline);
    } catch (Refusal refusal) {
      if (refusal.code() != ErrorCode.UNAVAILABLE) {
        throw refusal;
      }
      // A read that finds the copy of the vocabulary damaged has it fetched again.
      query = expand(query, snapshot, charge, deadline);
    }
    charge.accept(QueryWeight.toPlan(query));
    return query;
  }

  /**
   * Runs an answer's question again on its snapshot. A second plan would need room that waiting
   * queries, each holding its first, might never leave each other.
   *
   * @param memory is also charged with the new answer's members
   */
  QueryResult answerAgain(
      QueryResult earlier,
      QueryBody request,
      Asker asker,
      MemoryBudget.Account memory,
      long startNanos,
      Waiter waiter) {
    Attempt attempt =
        begin(
            request.at(earlier.snapshot().id()),
            earlier.query().saved(),
            asker,
            waiter,
            startNanos);
    Question asked = earlier.question();
    if (!asker.needsUnitsFor(asked.query())) {
      return paused(attempt, shorter -> finish(shorter, asked, memory));
    }
    // The site that was missing may be the one at which a unit is common.
    ParsedQuery query = withUnits(attempt, asked.query().inUnitsAsWritten(), memory);
    Question question = planAgain(attempt, query, asked);
    return paused(attempt, shorter -> finishInCommonUnits(shorter, question, memory));
  }

  /** One try at a request, once it has its snapshot and that of {@code newSince}. */
  private record Attempt(
      QueryBody request,
      Asker asker,
      Waiter waiter,
      long startNanos,
      AttemptTime time,
      Snapshots.Found found,
      Snapshot whole,
      CompletableFuture<Directory> directory,
      long snapshotNanos,
      Set<String> givenUp,
      @Nullable Attempt earlier) {
    Withdrawals.Id withdrawals() {
      return whole.directory().withdrawals();
    }

    /** A silent site must leave time for the query itself. */
    Attempt forUnits() {
      return within(time.less(time.forStep().left().dividedBy(2)), null);
    }

    /** Another site that is awaited to the very end would leave no time for the second. */
    Attempt forFirstOfTwoRuns() {
      Duration kept = Comparators.min(time.forStep().left().dividedBy(4), MOST_KEPT_TO_RUN_AGAIN);
      return within(time.less(kept), earlier);
    }

    Attempt within(AttemptTime less, @Nullable Attempt then) {
      return changed(less, givenUp, then);
    }

    /** An earlier run has already waited for these sites. */
    Attempt without(Set<String> sites) {
      return changed(time, sites, earlier);
    }

    private Attempt changed(AttemptTime less, Set<String> sites, @Nullable Attempt then) {
      return new Attempt(
          request,
          asker,
          waiter,
          startNanos,
          less,
          found,
          whole,
          directory,
          snapshotNanos,
          sites,
          then);
    }

    Setting setting(Question question, long salt) {
      return new Setting(
          question.plan(),
          question.listsMembers(),
          salt,
          found.audit(),
          found.snapshot(),
          directory,
          new Deadline(time.last().endNanos() + RUN_PAST_DEADLINE_NANOS),
          earlier != null && question.earlier() instanceof Question.Earlier(String _, Question then)
              ? earlier.setting(then, salt)
              : null);
    }
  }

  /** Such a refusal speaks of "this snapshot", and must say which. */
  private static <T> T onEarlier(Supplier<T> work) {
    try {
      return work.get();
    } catch (Refusal refusal) {
      throw refusal.code().retry() == ErrorCode.Retry.NEVER
          ? new Refusal(refusal.code(), "\"newSince\": " + refusal.getMessage(), refusal.place())
          : refusal;
    }
  }

  private Attempt begin(
      QueryBody request, SavedTexts saved, Asker asker, Waiter waiter, long startNanos) {
    Attempt earlier =
        request
            .time()
            .newSince()
            .map(
                id ->
                    onEarlier(() -> begin(request.at(id), saved, asker, waiter, startNanos, null)))
            .orElse(null);
    Attempt attempt = begin(request, saved, asker, waiter, startNanos, earlier);
    // Under two lists, a patient who has just withdrawn would count as one who left the cohort.
    return earlier == null
            || earlier.withdrawals().whoIsHidden() == attempt.withdrawals().whoIsHidden()
        ? attempt
        : begin(request, saved, asker, waiter, startNanos);
  }

  private Attempt begin(
      QueryBody request,
      SavedTexts saved,
      Asker asker,
      Waiter waiter,
      long startNanos,
      @Nullable Attempt earlier) {
    AttemptTime time = AttemptTime.of(request.timeout(), startNanos, waiter.patience());
    Deadline deadline = time.forStep();
    long asked = System.nanoTime();
    Act act =
        Act.query(asker.name(), saved.appendedTo(request.text()), request.options())
            .at(request.sites().names().asList());
    Snapshots.Found whole = joined(snapshots.take(request.snapshot(), act, deadline.left()));
    Snapshots.Found found = request.sites().cut(whole);
    CompletableFuture<Directory> directory =
        directories.covering(whole.snapshot(), deadline.left());
    // A gateway that is far behind refuses at once, so that the client tries another.
    if (directory.isCompletedExceptionally()) {
      var _ = joined(directory);
    }
    return new Attempt(
        request,
        asker,
        waiter,
        startNanos,
        time,
        found,
        whole.snapshot(),
        directory,
        System.nanoTime() - asked,
        Set.of(),
        earlier);
  }

  private QueryResult finish(Attempt attempt, Question question, MemoryBudget.Account memory) {
    long heldBytes = memory.heldBytes();
    try {
      return attempt.asker.checked(ask(attempt, question, memory), attempt.request);
    } catch (Refusal refusal) {
      if (refusal.code() != ErrorCode.ERASED_MEANWHILE) {
        throw refusal;
      }
      memory.shrinkTo(heldBytes);
      Snapshot snapshot = attempt.found.snapshot();
      Attempt next =
          begin(
              attempt.request.at(snapshot.id()),
              question.query().saved(),
              attempt.asker,
              attempt.waiter,
              attempt.startNanos);
      if (next.withdrawals().equals(attempt.withdrawals())) {
        throw refusal;
      }
      return finish(next.within(attempt.time, next.earlier), question, memory);
    }
  }

  private QueryResult ask(Attempt attempt, Question question, MemoryBudget.Account memory) {
    Asker asker = attempt.asker;
    Snapshots.Found found =
        attempt.earlier == null ? attempt.found : attempt.found.needing(attempt.earlier.found);
    Snapshot snapshot = found.snapshot();
    Setting setting = attempt.setting(question, SALTS.nextLong());
    long queued = System.nanoTime();
    long planBytes = memory.heldBytes();
    long ballast = asker.ballastOwed();
    FlowControl.Outcome<Findings> outcome =
        new MemberRoom(memory, () -> parts.merger().bytesHeldFor(setting), room, attempt.waiter)
            .run(
                ballast,
                keep -> {
                  var running =
                      flow.answer(
                          demand(attempt, question, setting, found),
                          sender(setting, ballast, keep));
                  AnswerNotes.prepare(question.query(), snapshot, asker);
                  return running;
                });
    Findings findings = Findings.sum(outcome.parts());
    if (!outcome.missingSites().isEmpty()
        && !(attempt.request.members() && asker.seesCertainMembers())) {
      findings = findings.withoutMembers();
    }
    memory.shrinkTo(planBytes + ballast + findings.heapBytes());
    asker.noteBallastCharged();
    return new QueryResult(
        question,
        snapshot,
        attempt.whole,
        ImmutableSortedSet.copyOf(outcome.missingSites()),
        found.lostSites(),
        withheldSites(found),
        news.pausesAmong(outcome.missingSites()),
        found.canBeFinished(),
        found.retention(),
        findings,
        new QueryResult.Timing(
            NANOSECONDS.toMillis(outcome.startNanos() - queued),
            NANOSECONDS.toMillis(attempt.snapshotNanos),
            NANOSECONDS.toMillis(System.nanoTime() - attempt.startNanos)));
  }

  /** The ballast is charged as the query starts. That of a whole queue would leave no room. */
  private Sender<Assignment, Findings> sender(Setting setting, long ballast, LongConsumer keep) {
    AtomicLong owed = new AtomicLong(ballast);
    Sender<Assignment, Findings> sender = parts.of(setting, keep);
    return (gateway, assignment, progress) -> {
      keep.accept(owed.getAndSet(0));
      return sender.send(gateway, assignment, progress);
    };
  }

  private static Demand demand(
      Attempt attempt, Question question, Setting setting, Snapshots.Found found) {
    Demand demand =
        new Demand(
                attempt.asker.name(),
                question.costNanos(found.snapshot()),
                System.nanoTime(),
                attempt.time.forStep().endNanos(),
                setting.patients(),
                Maps.transformValues(setting.sites(), SiteVersion::version),
                Sets.union(found.goneSites(), attempt.givenUp).immutableCopy(),
                question.plan().abridged().size())
            .heavyFrom(question.cost().heavyNanos(found.snapshot()));
    return attempt.waiter.patience().passed()
        ? demand
        : demand.waiting(attempt.waiter.sinceNanos(), attempt.time.last().endNanos());
  }

  /**
   * None if the ledger waits for no site of this query, since the answer must miss one of those.
   */
  private Set<String> withheldSites(Snapshots.Found found) {
    Set<String> withheld = found.withheldSites();
    return withheld.isEmpty() || found.absentSites().isEmpty()
        ? Set.of()
        : Sets.difference(withheld, flow.health().downAmong(withheld));
  }

  /** Its refusal is thrown as it is, so that callers can act on it. */
  private static <T> T joined(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Refusal refusal ? refusal : e;
    }
  }

  /** Without running it. An ATLAS definition goes by the newest vocabulary. */
  ParsedQuery read(QueryBody request, MemoryBudget.Account memory) {
    long startNanos = System.nanoTime();
    AttemptTime time = new AttemptTime(startNanos, request.timeout().toNanos());
    if (request.atlas().isEmpty()) {
      return parse(request.text(), memory::charge, startNanos, time);
    }
    Snapshot newest = joined(snapshots.newest(time.forStep().left()));
    return translate(request.atlas().get(), newest, memory::charge, startNanos, time);
  }

  private ParsedQuery translate(
      AtlasDefinition atlas,
      Snapshot snapshot,
      LongConsumer charge,
      long startNanos,
      AttemptTime time) {
    if (snapshot.vocabularyVersion() == 0) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "An ATLAS definition names concepts by id, and this snapshot has no vocabulary; an admin loads OMOP's with: halvern vocabulary --dir D FOLDER");
    }
    return parse(
        atlas.query(vocabularies.concepts(snapshot.vocabularyVersion(), time.forStep())),
        charge,
        startNanos,
        time);
  }

  private ParsedQuery expand(
      ParsedQuery query, Snapshot snapshot, LongConsumer charge, Deadline deadline) {
    Vocabulary vocabulary = vocabularies.readBy(query, snapshot, deadline).orElse(null);
    if (vocabulary == null) {
      return query;
    }
    charge.accept((long) HEAP_PER_CODE * query.countExpansion(vocabulary));
    return query.expand(vocabulary);
  }

  private ParsedQuery parse(String text, LongConsumer charge, long startNanos, AttemptTime time) {
    charge.accept(QueryWeight.toParse(text));
    SavedTexts saved =
        SavedTexts.usedBy(
            text,
            definitions.apply(time.forStep()),
            used -> charge.accept(QueryWeight.ofSaved(used)));
    ParsedQuery query = Parsing.parse(scheduler, text, saved, startNanos, time.last());
    charge.accept(QueryWeight.ofLists(query));
    return query;
  }
}
