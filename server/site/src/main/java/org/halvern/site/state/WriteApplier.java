package org.halvern.site.state;

import static org.halvern.ledger.wire.Outcome.State.RELEASED;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.halvern.formats.EventStreamReader;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.site.proto.CorrectionPart;
import org.halvern.site.proto.Decisions;
import org.halvern.site.proto.PartWrite;
import org.halvern.site.proto.Verdict;
import org.halvern.site.proto.Write;
import org.halvern.storage.BatchOutcome;
import org.halvern.storage.EventStore;
import org.halvern.storage.PatientTable;

/** Applies live writes, correction parts, and the ledger's decisions on those. */
final class WriteApplier {
  /** A delayed copy of a refused write is recognized until this many more have been refused. */
  private static final int REMEMBERED_REFUSALS = 4096;

  final SequencedSet<Long> refusedNonces;
  private final EventStore store;
  private final Facts facts;
  private final Sources sources;
  private final FinishedChanges finished;
  private final StagedLoads loads;
  private final AmbiguousWrites ambiguous;
  private final LongSupplier expiredBefore;

  /** The last entry in which a write stored rows that are no events, and so are not counted. */
  private long lastBookkeeping;

  WriteApplier(
      EventStore store,
      Facts facts,
      Sources sources,
      FinishedChanges finished,
      StagedLoads loads,
      AmbiguousWrites ambiguous,
      LongSupplier expiredBefore,
      List<Long> refusedNonces) {
    this.expiredBefore = expiredBefore;
    this.sources = sources;
    this.finished = finished;
    this.loads = loads;
    this.ambiguous = ambiguous;
    this.store = store;
    this.facts = facts;
    this.refusedNonces = new LinkedHashSet<>(refusedNonces);
  }

  Verdict write(long stamp, int format, Write write) throws IOException {
    Optional<Verdict> precedent = finished.precedent(write.getChange());
    if (precedent.isPresent()) {
      return precedent.get();
    }
    Verdict verdict = apply(stamp, format, write, events -> save(stamp, format, events));
    return finished.note(stamp, write.getChange(), verdict);
  }

  boolean keptBooksAt(long stamp) {
    return lastBookkeeping == stamp;
  }

  private Verdict save(long stamp, int format, List<Event> events) {
    Verdict verdict = verdict(store.apply(stamp, events));
    if (format > Commands.SECOND_FORMAT
        && verdict.hasStored()
        && verdict.getStored() < events.size()) {
      RepeatedEvents repeated =
          RepeatedEvents.in(events, store, sources.ofFiles(format), /* waits= */ false);
      if (!repeated.holds().isEmpty()) {
        var _ = store.apply(stamp, repeated.holds());
        sources.noteHeld(stamp, repeated.sources());
        lastBookkeeping = stamp;
      }
    }
    return verdict;
  }

  Verdict writePart(long stamp, int format, PartWrite write) throws IOException {
    CorrectionPart part = write.getPart();
    if (!facts.isUpgraded()) {
      return apply(stamp, format, write.getWrite(), events -> applyOldPart(stamp, part, events));
    }
    Optional<String> dropped = facts.notes.whyDropped(part.getCorrectionId());
    if (dropped.isPresent()) {
      return Verdict.newBuilder().setConflict(dropped.get()).build();
    }
    Optional<Long> repeated = facts.notes.stampOf(part);
    if (repeated.isPresent()) {
      return Verdict.newBuilder().setPartStamp(repeated.get()).build();
    }
    return apply(
        stamp,
        format,
        write.getWrite(),
        events -> {
          int rows = events.size();
          if (format > Commands.SECOND_FORMAT) {
            addHolds(stamp, format, events);
          }
          return storePart(
              stamp,
              events,
              () -> facts.notes.addArrival(stamp, part, rows, write.getTimeMillis()));
        });
  }

  /** A part's holders' rows wait with it. */
  private void addHolds(long stamp, int format, List<Event> part) {
    RepeatedEvents repeated =
        RepeatedEvents.in(part, store, sources.ofFiles(format), /* waits= */ true);
    sources.noteHeld(stamp, repeated.sources());
    // A copy of the batch would unpack all of its tags.
    part.addAll(repeated.holds());
  }

  private Verdict storePart(long stamp, List<Event> events, Runnable remember) {
    Verdict verdict = verdict(store.applyPart(stamp, events));
    if (verdict.hasConflict()) {
      return verdict;
    }
    remember.run();
    return Verdict.newBuilder().setPartStamp(stamp).build();
  }

  void decide(long stamp, Decisions decisions) throws IOException {
    long oldestReleased = Long.MAX_VALUE;
    for (ByteString bytes : decisions.getOutcomesList()) {
      var decision = org.halvern.ledger.wire.Outcome.parseFrom(bytes);
      if (facts.notes.addDecision(stamp, decision)) {
        store.settle(stamp, decision.getStamp(), decision.getState() == RELEASED);
        facts.countChanged(facts.notes.rowsOf(decision.getStamp()));
        if (decision.getState() == RELEASED && decision.getStamp() > 0) {
          oldestReleased = Math.min(oldestReleased, decision.getStamp());
        }
      }
    }
    facts.countChanged(facts.text.afterRelease(stamp, oldestReleased, store));
  }

  private Verdict apply(long stamp, int format, Write write, Function<List<Event>, Verdict> save)
      throws IOException {
    if (refusedNonces.contains(write.getNonce())) {
      return Verdict.newBuilder().setLoggedTwice(true).build();
    }
    PatientTable patients = store.patients();
    for (int i = 0; i < write.getNewPatientsCount(); i++) {
      patients.register(write.getNewPatients(i), write.getNewPatientNumbers(i));
    }
    List<Event> events = store.newBatch();
    try {
      new EventStreamReader(write.getEvents().newInput())
          .transferTo(event -> facts.withdrawals.admit(stamp, format, event, events));
    } catch (Refusal unreadable) {
      // Releases 0.3 and 0.4 could log such a write. No replica applied it, so nobody was told so.
      return Verdict.newBuilder().setConflict(String.valueOf(unreadable.getMessage())).build();
    }
    List<String> newNames =
        events.stream()
            .filter(event -> !event.deleted())
            .map(Event::patient)
            .filter(name -> patients.numberOf(name) == PatientTable.ABSENT)
            .toList();
    if (!newNames.isEmpty() && !facts.isUpgraded()) {
      return tryAgain("this replica is out of date");
    }
    if (loads.sealsAnyOf(events)) {
      return tryAgain(StagedLoads.SEALED);
    } else if (loads.pledgePutsOff(events)) {
      return tryAgain(StagedLoads.PLEDGED);
    }
    // A copy of a refused request is judged too, so that it is told the reason if that still holds.
    boolean wasRefused = finished.refused().has(write.getRequest());
    Function<List<Event>, Verdict> end = wasRefused ? _ -> RefusedRequests.REFUSED_BEFORE : save;
    // The ledger is told every numbered name, so a write is judged before it gives any.
    Optional<BatchOutcome> refusal =
        (newNames.isEmpty() && !wasRefused) || format <= Commands.SECOND_FORMAT
            ? Optional.empty()
            : store.conflictIn(events);
    if (refusal.isEmpty() && !wasRefused) {
      newNames.forEach(patients::number);
    }
    Verdict verdict =
        refusal
            .map(this::verdict)
            .orElseGet(() -> saveWithOriginals(stamp, format, write.getOwnIds(), events, end));
    return verdict.hasConflict() ? refuse(write, verdict) : verdict;
  }

  private Verdict refuse(Write write, Verdict conflict) {
    refusedNonces.add(write.getNonce());
    if (refusedNonces.size() > REMEMBERED_REFUSALS) {
      refusedNonces.removeFirst();
    }
    // The proposer tries once more if the conflict may be with a part that has been dropped.
    boolean isFinal = !conflict.getPartsWaiting() || write.getFollowsDecisions();
    return isFinal ? finished.refused().remember(write.getRequest(), conflict) : conflict;
  }

  private UnloadedRows unloadedRows() {
    return new UnloadedRows(sources.all(), stamp -> stamp > expiredBefore.getAsLong());
  }

  private Verdict saveWithOriginals(
      long stamp,
      int format,
      boolean areOwnIds,
      List<Event> events,
      Function<List<Event>, Verdict> save) {
    Originals originals =
        format <= Commands.SECOND_FORMAT
            ? Originals.NONE
            : Originals.of(
                events,
                store,
                Suppliers.memoize(this::unloadedRows),
                ambiguous,
                sources.ofFiles(format),
                format,
                areOwnIds);
    Verdict verdict = saveWith(stamp, originals, events, save);
    if (verdict.hasStored() || verdict.hasPartStamp()) {
      ambiguous.list(stamp, originals.ambiguousIds());
    }
    return verdict;
  }

  private Verdict saveWith(
      long stamp, Originals originals, List<Event> events, Function<List<Event>, Verdict> save) {
    if (!originals.conflicts().isEmpty()) {
      return verdict(originals.conflicts().getFirst());
    } else if (!originals.objections().isEmpty()) {
      return Verdict.newBuilder().setConflict(originals.objections().getFirst()).build();
    } else if (originals.sources().isEmpty() && originals.unloadedIds().isEmpty()) {
      return save.apply(events);
    } else if (!originals.unloadedIds().isEmpty() && loads.pledgedLoad().isPresent()) {
      // That load may bring the row back under another id, and is not judged again.
      return tryAgain(StagedLoads.PLEDGED);
    }
    events.addAll(originals.rows());
    Verdict verdict = save.apply(events);
    if (!verdict.hasConflict()) {
      sources.noteCorrected(stamp, originals.sources());
      if (!originals.unloadedIds().isEmpty()) {
        sources.noteUnloadedCorrected(stamp);
      }
      lastBookkeeping = stamp;
    }
    return verdict.hasStored()
        ? verdict.toBuilder().setStored(verdict.getStored() - originals.rows().size()).build()
        : verdict;
  }

  /** The first format had at most 1,000 unsettled parts, and forgot a part once it was settled. */
  private Verdict applyOldPart(long stamp, CorrectionPart part, List<Event> events) {
    return facts.oldParts.containsValue(part) || facts.oldParts.size() >= 1000
        ? tryAgain("the part was not stored")
        : storePart(stamp, events, () -> facts.oldParts.put(stamp, part));
  }

  void settleOldParts(long stamp, List<Long> partStamps, boolean released) {
    for (long partStamp : partStamps) {
      if (facts.oldParts.remove(partStamp) != null) {
        store.settle(stamp, partStamp, released);
      }
    }
  }

  /** Also counts the rows that were changed. */
  Verdict verdict(BatchOutcome outcome) {
    Verdict.Builder verdict = verdictOn(outcome);
    facts.countChanged(verdict.getStored() + verdict.getRemoved());
    return verdict.setPartsWaiting(verdict.hasConflict() && facts.notes.waitingCount() > 0).build();
  }

  static Verdict.Builder verdictOn(BatchOutcome outcome) {
    return switch (outcome) {
      case BatchOutcome.Applied applied ->
          Verdict.newBuilder().setStored(applied.stored()).setRemoved(applied.removed());
      case BatchOutcome.Conflict conflict -> Verdict.newBuilder().setConflict(conflict.message());
    };
  }

  static Verdict tryAgain(String reason) {
    return Verdict.newBuilder().setTryAgain(reason).build();
  }
}
