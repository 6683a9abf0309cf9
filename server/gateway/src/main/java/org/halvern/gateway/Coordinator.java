package org.halvern.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.halvern.formats.atlas.AtlasDefinition;
import org.halvern.gateway.codes.Vocabularies;
import org.halvern.gateway.flow.Demand;
import org.halvern.gateway.flow.FlowControl;
import org.halvern.gateway.run.PartSender;
import org.halvern.gateway.run.Question;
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
import org.halvern.node.auth.Permission;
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
    PartSender parts) {

  /** Kept back from the client's time limit, for the answer to reach it. */
  private static final long DELIVERY_NANOS = MILLISECONDS.toNanos(150);

  /** A code of an UNDER: its text, its selector, and their places in lists, sets and the plan. */
  private static final int HEAP_PER_CODE = 200;

  /** Runs outlast the deadline, so that it is always the supervisor that ends them. */
  private static final long RUN_PAST_DEADLINE_NANOS = SECONDS.toNanos(1);

  private static final long CLIENT_WATCH_MILLIS = 100;

  private static final SecureRandom SALTS = new SecureRandom();

  /**
   * Blocks until there is an answer.
   *
   * @param asker whose share of the gateway the query uses, and who the audit trail names
   * @param memory is left charged with what the answer holds
   * @param startNanos when the request arrived
   * @param abandoned whether the client has left; asked now and then, on this thread
   */
  QueryResult answer(
      QueryBody request,
      Asker asker,
      MemoryBudget.Account memory,
      long startNanos,
      BooleanSupplier abandoned)
      throws InterruptedException {
    Deadline deadline = deadlineOf(request, startNanos);
    ParsedQuery written =
        request.atlas().isPresent() ? null : parse(request.text(), memory, startNanos, deadline);
    if (written != null && written.namesSites()) {
      asker.require(Permission.SITES);
    }
    SavedTexts saved = written == null ? SavedTexts.NONE : written.saved();
    Attempt attempt = begin(request, saved, asker, startNanos);
    ParsedQuery query = asker.partOf(readOn(attempt, written, memory));
    request.sites().check(query, attempt.whole);
    asker.fitPause(query, request, deadline);
    Question question =
        plan(
            attempt,
            withUnits(attempt, query, memory, abandoned),
            then -> onEarlier(() -> readOn(then, written, memory)));
    // Only now that the query is paid for, or a token could draw until it got little.
    memory.charge(asker.ballastBytes());
    pause(attempt, abandoned);
    return finishInCommonUnits(attempt, question, memory, abandoned);
  }

  /** Before the work, or a short time limit would tell how long that takes. */
  private static void pause(Attempt attempt, BooleanSupplier abandoned)
      throws InterruptedException {
    long nanos = Comparators.min(attempt.asker.pause(), attempt.deadline.left()).toNanos();
    if (nanos > 0) {
      var _ =
          await(new CompletableFuture<>().completeOnTimeout(true, nanos, NANOSECONDS), abandoned);
    }
  }

  private static Question plan(
      Attempt attempt, ParsedQuery query, Function<Attempt, ParsedQuery> readEarlier) {
    Asker asker = attempt.asker;
    Snapshot snapshot = attempt.found.snapshot();
    Question question = asker.plan(query, attempt.request, snapshot, attempt.deadline);
    Attempt then = attempt.earlier;
    if (then == null) {
      return question;
    }
    ParsedQuery earlier = asker.partOf(readEarlier.apply(then)).inUnitsOf(query);
    return question.since(
        new Question.Earlier(
            then.whole.id(),
            asker.planEarlier(earlier, attempt.request, snapshot, attempt.deadline)));
  }

  private static Question planAgain(Attempt attempt, ParsedQuery query, Question asked) {
    return plan(attempt, query, _ -> Objects.requireNonNull(asked.earlier()).question().query());
  }

  /**
   * A site that was too slow for {@link #withUnits} may tell of a common unit only in the answer.
   */
  private QueryResult finishInCommonUnits(
      Attempt attempt, Question question, MemoryBudget.Account memory, BooleanSupplier abandoned)
      throws InterruptedException {
    QueryResult answer = finish(attempt, question, memory, abandoned);
    ParsedQuery asked = question.query();
    ParsedQuery due = attempt.asker.needsUnitsFor(asked) ? asked.inUnitsOf(answer.census()) : asked;
    return due.equals(asked)
        ? answer
        : finishInCommonUnits(attempt, planAgain(attempt, due, question), memory, abandoned);
  }

  /** Asks the sites for the units that the query leaves open, if the asker needs those. */
  private ParsedQuery withUnits(
      Attempt attempt, ParsedQuery written, MemoryBudget.Account memory, BooleanSupplier abandoned)
      throws InterruptedException {
    Asker asker = attempt.asker;
    ParsedQuery query = written;
    // Of two equal comparisons, the second may show only once the first has its unit.
    while (asker.needsUnitsFor(query) && query.dataChecks().lacksUnits()) {
      Question units =
          asker.planUnits(query, attempt.request, attempt.found.snapshot(), attempt.deadline);
      query = query.inUnitsOf(finish(attempt.forUnits(), units, memory, abandoned).census());
    }
    return query;
  }

  /**
   * The query as the attempt's snapshot reads it, expanded. An ATLAS definition is not written yet.
   */
  private ParsedQuery readOn(
      Attempt attempt, @Nullable ParsedQuery written, MemoryBudget.Account memory) {
    Snapshot snapshot = attempt.found.snapshot();
    Deadline deadline = attempt.deadline;
    ParsedQuery query =
        (written != null
                ? written
                : translate(
                    attempt.request.atlas().orElseThrow(),
                    snapshot,
                    memory,
                    attempt.startNanos,
                    deadline))
            .onSnapshot(snapshot.rules(), snapshot.today());
    try {
      query = expand(query, snapshot, memory, deadline);
    } catch (Refusal refusal) {
      if (refusal.code() != ErrorCode.UNAVAILABLE) {
        throw refusal;
      }
      // A read that finds the copy of the vocabulary damaged has it fetched again.
      query = expand(query, snapshot, memory, deadline);
    }
    memory.charge(QueryWeight.toPlan(query));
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
      BooleanSupplier abandoned)
      throws InterruptedException {
    Attempt attempt =
        begin(request.at(earlier.snapshot().id()), earlier.query().saved(), asker, startNanos);
    Question asked = earlier.question();
    pause(attempt, abandoned);
    if (!asker.needsUnitsFor(asked.query())) {
      return finish(attempt, asked, memory, abandoned);
    }
    // The site that was missing may be the one at which a unit is common.
    ParsedQuery query = withUnits(attempt, asked.query().inUnitsAsWritten(), memory, abandoned);
    return finishInCommonUnits(attempt, planAgain(attempt, query, asked), memory, abandoned);
  }

  /** One try at a request, once it has its snapshot and that of {@code newSince}. */
  private record Attempt(
      QueryBody request,
      Asker asker,
      long startNanos,
      Deadline deadline,
      Snapshots.Found found,
      Snapshot whole,
      CompletableFuture<Directory> directory,
      long snapshotNanos,
      @Nullable Attempt earlier) {
    Withdrawals.Id withdrawals() {
      return whole.directory().withdrawals();
    }

    /** A silent site must leave time for the query itself. */
    Attempt forUnits() {
      Deadline half = Deadline.after(deadline.left().dividedBy(2));
      return new Attempt(
          request, asker, startNanos, half, found, whole, directory, snapshotNanos, null);
    }

    Setting setting(Question question, long salt) {
      return new Setting(
          question.plan(),
          question.listsMembers(),
          salt,
          found.snapshot(),
          directory,
          new Deadline(deadline.endNanos() + RUN_PAST_DEADLINE_NANOS),
          earlier != null && question.earlier() instanceof Question.Earlier(String _, Question then)
              ? earlier.setting(then, salt)
              : null);
    }
  }

  private static Deadline deadlineOf(QueryBody request, long startNanos) {
    long timeoutNanos = request.timeout().toNanos();
    return new Deadline(startNanos + timeoutNanos - Math.min(DELIVERY_NANOS, timeoutNanos / 10));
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

  private Attempt begin(QueryBody request, SavedTexts saved, Asker asker, long startNanos) {
    Attempt earlier =
        request
            .time()
            .newSince()
            .map(id -> onEarlier(() -> begin(request.at(id), saved, asker, startNanos, null)))
            .orElse(null);
    Attempt attempt = begin(request, saved, asker, startNanos, earlier);
    // Under two lists, a patient who has just withdrawn would count as one who left the cohort.
    return earlier == null
            || earlier.withdrawals().whoIsHidden() == attempt.withdrawals().whoIsHidden()
        ? attempt
        : begin(request, saved, asker, startNanos);
  }

  private Attempt begin(
      QueryBody request,
      SavedTexts saved,
      Asker asker,
      long startNanos,
      @Nullable Attempt earlier) {
    Deadline deadline = deadlineOf(request, startNanos);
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
        startNanos,
        deadline,
        found,
        whole.snapshot(),
        directory,
        System.nanoTime() - asked,
        earlier);
  }

  private QueryResult finish(
      Attempt attempt, Question question, MemoryBudget.Account memory, BooleanSupplier abandoned)
      throws InterruptedException {
    long heldBytes = memory.heldBytes();
    try {
      return attempt.asker.checked(ask(attempt, question, memory, abandoned));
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
              attempt.startNanos);
      if (next.withdrawals().equals(attempt.withdrawals())) {
        throw refusal;
      }
      return finish(next, question, memory, abandoned);
    }
  }

  private QueryResult ask(
      Attempt attempt, Question question, MemoryBudget.Account memory, BooleanSupplier abandoned)
      throws InterruptedException {
    Asker asker = attempt.asker;
    Snapshots.Found found =
        attempt.earlier == null ? attempt.found : attempt.found.needing(attempt.earlier.found);
    Snapshot snapshot = found.snapshot();
    Deadline deadline = attempt.deadline;
    Setting setting = attempt.setting(question, SALTS.nextLong());
    long queued = System.nanoTime();
    Demand demand =
        new Demand(
            asker.name(),
            question.costNanos(snapshot),
            queued,
            deadline.endNanos(),
            setting.patients(),
            Maps.transformValues(setting.sites(), SiteVersion::version),
            found.goneSites(),
            question.plan().abridged().size());
    long planBytes = memory.heldBytes();
    CompletableFuture<FlowControl.Outcome<Findings>> running = run(demand, setting, memory);
    AnswerNotes.prepare(question.query(), snapshot, asker);
    FlowControl.Outcome<Findings> outcome = await(running, abandoned);
    Findings findings = Findings.sum(outcome.parts());
    if (!outcome.missingSites().isEmpty()
        && !(attempt.request.members() && asker.seesCertainMembers())) {
      findings = findings.withoutMembers();
    }
    memory.shrinkTo(planBytes + findings.heapBytes());
    return new QueryResult(
        question,
        snapshot,
        attempt.whole,
        ImmutableSortedSet.copyOf(outcome.missingSites()),
        found.lostSites(),
        withheldSites(found),
        found.canBeFinished(),
        findings,
        new QueryResult.Timing(
            NANOSECONDS.toMillis(outcome.startNanos() - queued),
            NANOSECONDS.toMillis(attempt.snapshotNanos),
            NANOSECONDS.toMillis(System.nanoTime() - attempt.startNanos)));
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

  /**
   * A query with no room for its members ends at once. If several held some and waited for room for
   * the rest, none would finish.
   */
  private CompletableFuture<FlowControl.Outcome<Findings>> run(
      Demand demand, Setting setting, MemoryBudget.Account memory) {
    CompletableFuture<Refusal> shortage = new CompletableFuture<>();
    LongConsumer keep =
        bytes -> {
          try {
            if (bytes > 0) {
              memory.chargeNextPiece(bytes);
            }
          } catch (Refusal refusal) {
            shortage.complete(refusal);
            throw refusal;
          }
        };
    CompletableFuture<FlowControl.Outcome<Findings>> outcome =
        flow.answer(demand, parts.of(setting, keep));
    var _ = shortage.thenAccept(outcome::completeExceptionally);
    return outcome;
  }

  /** Its refusal is thrown as it is, so that callers can act on it. */
  private static <T> T joined(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Refusal refusal ? refusal : e;
    }
  }

  /** Nothing tells a handler that its client has hung up, so it looks. */
  private static <T> T await(CompletableFuture<T> outcome, BooleanSupplier abandoned)
      throws InterruptedException {
    try {
      do {
        try {
          return outcome.get(CLIENT_WATCH_MILLIS, MILLISECONDS);
        } catch (ExecutionException e) {
          throw e.getCause() instanceof RuntimeException cause
              ? cause
              : new IllegalStateException(e);
        } catch (TimeoutException e) {
          // It is still under way.
        }
      } while (!abandoned.getAsBoolean());
      throw new CancellationException();
    } finally {
      outcome.cancel(false);
    }
  }

  /** Without running it. An ATLAS definition goes by the newest vocabulary. */
  ParsedQuery read(QueryBody request, MemoryBudget.Account memory) {
    long startNanos = System.nanoTime();
    Deadline deadline = Deadline.after(request.timeout());
    if (request.atlas().isEmpty()) {
      return parse(request.text(), memory, startNanos, deadline);
    }
    Snapshot newest = joined(snapshots.newest(deadline.left()));
    return translate(request.atlas().get(), newest, memory, startNanos, deadline);
  }

  private ParsedQuery translate(
      AtlasDefinition atlas,
      Snapshot snapshot,
      MemoryBudget.Account memory,
      long startNanos,
      Deadline deadline) {
    if (snapshot.vocabularyVersion() == 0) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "An ATLAS definition names concepts by id, and this snapshot has no vocabulary; an admin loads OMOP's with: halvern vocabulary --dir D FOLDER");
    }
    return parse(
        atlas.query(vocabularies.concepts(snapshot.vocabularyVersion(), deadline)),
        memory,
        startNanos,
        deadline);
  }

  private ParsedQuery expand(
      ParsedQuery query, Snapshot snapshot, MemoryBudget.Account memory, Deadline deadline) {
    Vocabulary vocabulary = vocabularies.readBy(query, snapshot, deadline).orElse(null);
    if (vocabulary == null) {
      return query;
    }
    memory.charge((long) HEAP_PER_CODE * query.countExpansion(vocabulary));
    return query.expand(vocabulary);
  }

  private ParsedQuery parse(
      String text, MemoryBudget.Account memory, long startNanos, Deadline deadline) {
    memory.charge(QueryWeight.toParse(text));
    SavedTexts saved =
        SavedTexts.usedBy(
            text, definitions.apply(deadline), used -> memory.charge(QueryWeight.ofSaved(used)));
    ParsedQuery query = Parsing.parse(scheduler, text, saved, startNanos, deadline);
    memory.charge(QueryWeight.ofLists(query));
    return query;
  }
}
