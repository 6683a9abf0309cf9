package org.halvern.site.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.site.Events.event;

import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.halvern.formats.source.SupersededId;
import org.halvern.ledger.SiteReport;
import org.halvern.ledger.wire.Outcome;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Ranges;
import org.halvern.model.Refusal;
import org.halvern.model.UnknownFormatException;
import org.halvern.replication.LogEntry;
import org.halvern.replication.Mark;
import org.halvern.site.Events;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Decisions;
import org.halvern.site.proto.FinishedChangesState;
import org.halvern.site.proto.NewPatients;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.SourcesState;
import org.halvern.site.proto.Verdict;
import org.halvern.site.proto.Write;
import org.halvern.storage.StoreView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds the state machine the repeated and delayed entries that a cluster makes only rarely. */
class SiteStateTest extends AppliedEntries {
  @Test
  @Timeout(120)
  void anEntryCountsAgainstTheHeapWhileItIsApplied() throws Exception {
    var applying = new FutureTask<>(() -> apply(writes(write(event("e1", 1, "p1")))));
    synchronized (state.contents().store().patients()) { // Holds its new patient up.
      Thread.startVirtualThread(applying);
      while (state.contents().applyingBytes() == 0) {
        Thread.sleep(1);
      }
      assertThat(applying).isNotDone();
    }

    assertThat(applying.get()).hasSize(1);
    assertThat(state.contents().applyingBytes()).isZero();
  }

  @Test
  void aRequestThatARestoreOvertakesIsToldToTryAgain() throws IOException {
    Contents before = state.contents();
    restartFromCheckpoint();
    assertThatThrownBy(() -> before.store().stats())
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> assertThat(refusal.kind()).isEqualTo(Refusal.Kind.UNAVAILABLE));
  }

  @Test
  void aConflictRefusesItsOwnRequestAndNoOtherInTheEntry() throws IOException {
    List<Verdict> verdicts =
        apply(
            writes(
                write(event("e1", 1, "p1")),
                write(event("e2", 1, "p1"), event("e1", 1, "p2")),
                write(event("e3", 1, "p1"))));

    assertThat(verdicts).extracting(Verdict::hasConflict).containsExactly(false, true, false);
    assertThat(live()).containsExactlyInAnyOrder(event("e1", 1, "p1"), event("e3", 1, "p1"));
  }

  /** The replica that took the request checked it before the reload counted. */
  @Test
  void aCorrectionUnderAnIdThatAReloadHasJustDroppedIsRefused() throws IOException {
    Event late = Event.retraction("AAAAAAAAAAAAAA", 2);
    apply(writes(write(SupersededId.rowFor(late.id(), SupersededId.NO_CODE, ""))));

    assertThat(apply(writes(write(late))).getFirst().getConflict()).contains("new export");
    assertThat(apply(part("c", late)).getFirst().getConflict()).contains("new export");
  }

  @Test
  void aRefusedWriteNumbersNoPatientUnlessAnEarlierReleaseLoggedIt() throws IOException {
    apply(writes(write(event("e1", 1, "p1"))));
    apply(writes(write(event("e2", 1, "p2"), event("e1", 1, "p3"))));
    assertThat(state.contents().store().patients().nextNumber()).isEqualTo(1);

    applyOld(writes(write(event("e1", 1, "p4"))));
    assertThat(state.contents().store().patients().nextNumber()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedTextIsMadeNormalBeforeTheFirstEntryOfThisRelease(boolean inSegments)
      throws IOException {
    Event plain = event("", 1, "p");
    List<UnaryOperator<String>> spellings =
        List.of(text -> text + "\u00e9", text -> "\u200b" + text + "e\u0301\u00a0");
    List<Function<UnaryOperator<String>, Event>> kinds =
        List.of(
            spelt -> plain.withPatient(spelt.apply("p")),
            spelt -> plain.withPatient("local:a:" + spelt.apply("7")),
            spelt -> plain.withCode(spelt.apply("X:")),
            spelt -> new Event("", 1, false, "p", "X:1", 0, 1, spelt.apply("g")),
            spelt -> plain.with(Details.NONE.withVisit(spelt.apply("v"))),
            spelt ->
                plain.with(Details.NONE.withTags(ImmutableSortedMap.of(spelt.apply("k"), "v"))),
            spelt ->
                plain.with(Details.NONE.withTags(ImmutableSortedMap.of("k", spelt.apply("v")))),
            spelt ->
                plain.with(Details.NONE.withRowCodes(List.of(plain.code(), spelt.apply("Y:")))));
    // Each kind is alone in its store, since one odd text has all of a segment read.
    for (Function<UnaryOperator<String>, Event> kind : kinds) {
      state.restore(folder, Mark.START);
      Event old = kind.apply(spellings.getLast()).withId("e\u00a0");
      Event gone = old.withId("gone");
      applyOld(writes(write(old, gone), write(Event.retraction("gone", 2))));
      long before = position;
      if (inSegments) {
        state.contents().store().compact();
      }
      restartFromCheckpoint();

      Event normal = kind.apply(spellings.getFirst()).withId(old.id());
      assertThat(apply(writes(write(normal))).getFirst().hasConflict()).isFalse();
      restartFromCheckpoint();

      assertThat(live()).containsExactly(normal);
      assertThat(liveAt(before, List.of())).containsExactly(old);
      assertThat(state.contents().mayHaveOldSpellingsAt(before)).isTrue();
      assertThat(state.contents().mayHaveOldSpellingsAt(position)).isFalse();
    }
  }

  @Test
  void textThatCannotBeMadeNormalStays() throws IOException {
    Event nobody = event("e1", 1, "NA\u00a0");
    Event noCode = event("e2", 1, "p\u00a0").withCode("\u00a0");
    applyOld(writes(write(nobody, noCode)));

    apply(Command.newBuilder().setExpireBefore(0));

    assertThat(live()).containsExactlyInAnyOrder(nobody, noCode.withPatient("p"));
    assertThat(state.contents().reportable().position()).isEqualTo(position);
  }

  @Test
  void aSiteWhoseTextIsNormalGetsNoNewVersionFromTheUpgrade() throws IOException {
    applyOld(writes(write(event("e1", 1, "Jos\u00e9"))));

    apply(Command.newBuilder().setExpireBefore(0));

    assertThat(state.contents().reportable().position()).isEqualTo(position - 1);
    assertThat(state.contents().mayHaveOldSpellingsAt(position - 1)).isFalse();
  }

  @Test
  void partsThatWaitThroughTheUpgradeEndAsTheyWouldHave() throws IOException {
    applyOld(writes(write(event("e1", 1, "p\u00a0"), event("e2", 1, "p\u00a0"))));
    applyOld(part("released", event("e1", 2, "q\u00a0")));
    applyOld(part("dropped", Event.retraction("e2", 2)));
    long dropped = position;

    assertThat(apply(part("new", event("e3", 1, "p"))).getFirst().hasTryAgain()).isTrue();
    assertThat(live()).containsExactlyInAnyOrder(event("e1", 1, "p"), event("e2", 1, "p"));

    apply(decide(Outcome.newBuilder().setStamp(dropped - 1).setState(Outcome.State.RELEASED)));
    apply(decide(Outcome.newBuilder().setStamp(dropped).setState(Outcome.State.DROPPED)));
    assertThat(live()).containsExactlyInAnyOrder(event("e1", 2, "q"), event("e2", 1, "p"));
  }

  @Test
  void aRepeatedChangeGetsItsFirstVerdictAfterARestart() throws IOException {
    var change = SourceChange.newBuilder().setAddedTo("file").setId(7);
    Write file = write(event("e1", 1, "p1")).toBuilder().setChange(change).build();
    apply(writes(file));
    restartFromCheckpoint();

    Verdict repeat = apply(writes(file)).getFirst();
    assertThat(repeat.getRepeated()).isTrue();
    assertThat(repeat.getStored()).isEqualTo(1);
  }

  @Test
  void aChangeThatIsNoLongerRememberedIsNotSaidToHaveFailed() {
    var sources = new Sources(SourcesState.getDefaultInstance());
    var finished = new FinishedChanges(sources, FinishedChangesState.getDefaultInstance());
    var change = SourceChange.newBuilder().setSource("lab");
    for (int stamp = 1; stamp <= FinishedChanges.REMEMBERED + 1; stamp++) {
      SourceChange next = change.setId(stamp).setGeneration(stamp - 1).build();
      sources.noteAdopted(stamp, next, false);
      finished.note(stamp, next, Verdict.newBuilder().setStored(1).build());
    }

    assertThat(finished.precedent(change.setId(1).setGeneration(0).build()))
        .hasValueSatisfying(verdict -> assertThat(verdict.hasForgotten()).isTrue());
    assertThat(finished.precedent(change.setId(-1).setGeneration(1).build()))
        .hasValueSatisfying(verdict -> assertThat(verdict.hasSourceChanged()).isTrue());
  }

  @Test
  void norIsAPlainFileWhoseSourceHasChangedSince() {
    var sources = new Sources(SourcesState.getDefaultInstance());
    var finished = new FinishedChanges(sources, FinishedChangesState.getDefaultInstance());
    var change = SourceChange.newBuilder().setAddedTo("lab");
    for (int stamp = 1; stamp <= FinishedChanges.REMEMBERED + 1; stamp++) {
      finished.note(stamp, change.setId(stamp).build(), Verdict.newBuilder().setStored(1).build());
    }
    sources.noteAdopted(9999, SourceChange.newBuilder().setSource("lab").build(), false);

    assertThat(finished.precedent(change.setId(1).build()))
        .hasValueSatisfying(verdict -> assertThat(verdict.hasForgotten()).isTrue());
  }

  @Test
  void aDelayedCopyOfARefusedWriteStaysRefusedAfterTheConflictHasGone() throws IOException {
    apply(writes(write(event("e1", 1, "p1"))));
    Write refused = write(event("e1", 1, "p2"), event("e2", 1, "p2"));
    assertThat(apply(writes(refused)).getFirst().hasConflict()).isTrue();
    apply(writes(write(event("e1", 2, "p1"))));
    restartFromCheckpoint();

    assertThat(apply(writes(refused)).getFirst().hasLoggedTwice()).isTrue();
    assertThat(live()).containsExactly(event("e1", 2, "p1"));
  }

  @Test
  void theSiteContinuesTheNumbersAndPartsOfTheFirstFormat() throws IOException {
    Write old =
        write(event("e1", 1, "p1")).toBuilder()
            .addNewPatients("p1")
            .addNewPatientNumbers(0)
            .addNewPatients("p3")
            .addNewPatientNumbers(2)
            .build();
    for (Command.Builder command : List.of(writes(old), part("c1", event("e2", 1, "p3")))) {
      state.apply(
          new LogEntry(
              next(), ByteBuffer.wrap(command.setFormat(1).build().toByteArray()), List.of()));
    }
    restartFromCheckpoint();

    apply(writes(write(event("e3", 1, "new"))));

    SiteReport report = state.contents().progress();
    assertThat(names(report)).containsExactly("p1", "", "p3", "new");
    assertThat(report.inheritedPatients()).isEqualTo(1);
    assertThat(report.rowsChanged()).isEqualTo(1);
    assertThat(report.facts().note(0, position).orElseThrow().getOutcome().getStamp()).isEqualTo(2);
    assertThat(live()).containsExactlyInAnyOrder(event("e1", 1, "p1"), event("e3", 1, "new"));
  }

  @Test
  void anErasedNameLeavesCheckpointsAndGetsANewNumberIfItReturns() throws IOException {
    apply(
        Command.newBuilder()
            .setNewPatients(NewPatients.newBuilder().addNames("p").addNames("secret")));
    restartFromCheckpoint();

    String erased = new String(Ranges.erased("secret".getBytes(UTF_8)), UTF_8);
    state.contents().erasePatients(position, new int[] {1});
    restartFromCheckpoint();
    assertThat(names(state.contents().progress())).containsExactly("p", erased);
    assertThat(state.contents().erasures()).isEqualTo(1);

    apply(writes(write(event("e1", 1, "secret"))));
    assertThat(names(state.contents().progress())).containsExactly("p", erased, "secret");
  }

  private static List<String> names(SiteReport report) {
    return IntStream.range(0, report.patientCount())
        .mapToObj(n -> new String(report.facts().name(n), UTF_8))
        .toList();
  }

  @Test
  void aPartKeepsItsStampThroughRepeatsAndRestartsAndSettlesOnce() throws IOException {
    Command.Builder part = part("c1", event("e1", 1, "p1"));
    long stamp = apply(part).getFirst().getPartStamp();
    restartFromCheckpoint();

    assertThat(apply(part).getFirst().getPartStamp()).isEqualTo(stamp);
    assertThat(state.contents().notes().waitingCount()).isEqualTo(1);
    assertThat(live()).isEmpty();

    Command.Builder release =
        decide(Outcome.newBuilder().setStamp(stamp).setState(Outcome.State.RELEASED));
    apply(release);
    apply(release);
    restartFromCheckpoint();
    assertThat(apply(part).getFirst().getPartStamp()).isEqualTo(stamp);
    assertThat(state.contents().notes().waitingCount()).isZero();
    assertThat(live()).containsExactly(event("e1", 1, "p1"));
    assertThat(liveAt(stamp, List.of())).as("a version in which it waited").isEmpty();
    assertThat(liveAt(stamp, List.of(stamp))).as("the version that released it").hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPED", "RELEASED"})
  void aVersionIsTheSameWhileALaterDecisionIsHalfApplied(Outcome.State decision)
      throws IOException {
    long stamp = apply(part("c1", event("e1", 1, "p1"))).getFirst().getPartStamp();

    Outcome outcome = Outcome.newBuilder().setStamp(stamp).setState(decision).build();
    state.contents().notes().addDecision(stamp + 1, outcome);

    assertThat(liveAt(stamp, List.of())).isEmpty();
  }

  @Test
  void noReaderSeesAPartWhilePartsArriveAndAreDropped() throws Exception {
    Contents contents = state.contents();
    AtomicBoolean done = new AtomicBoolean();
    var seen =
        CompletableFuture.supplyAsync(
            () -> {
              List<Event> events = new ArrayList<>();
              while (!done.get() && events.isEmpty()) {
                try (StoreView view = contents.view(contents.newestVersion())) {
                  view.export(events::add);
                }
              }
              return events;
            });
    for (int round = 0; round < 10; round++) {
      Decisions.Builder drops = Decisions.newBuilder();
      for (int i = 0; i < 100; i++) {
        long stamp = apply(part(round + "-" + i, event("e" + i, 1, "p"))).getFirst().getPartStamp();
        Outcome.Builder drop = Outcome.newBuilder().setStamp(stamp).setState(Outcome.State.DROPPED);
        drops.addOutcomes(drop.build().toByteString());
      }
      apply(Command.newBuilder().setDecisions(drops));
    }
    done.set(true);

    assertThat(seen.get()).isEmpty();
  }

  @Test
  void aWithdrawnCorrectionIsRefusedWithoutTheLedger() throws IOException {
    apply(
        decide(
            Outcome.newBuilder()
                .setCorrectionId("c1")
                .setState(Outcome.State.DROPPED)
                .setWhole(true)
                .setReason("withdrawn")));
    restartFromCheckpoint();

    assertThat(apply(part("c1", event("e1", 1, "p1"))).getFirst().getConflict())
        .isEqualTo("withdrawn");
  }

  @Test
  void anyNumberOfPartsMayWait() throws IOException {
    for (int i = 0; i < 3000; i++) {
      assertThat(apply(part("c" + i)).getFirst().hasPartStamp()).isTrue();
    }
  }

  private static Command.Builder decide(Outcome.Builder outcome) {
    return Command.newBuilder()
        .setDecisions(Decisions.newBuilder().addOutcomes(outcome.build().toByteString()));
  }

  @Test
  void aStagedLoadSurvivesACheckpointAndIsAdoptedOnce() throws IOException {
    List<Event> events = Events.many("b", 600);
    stage(7, events);
    assertThat(live()).isEmpty();
    restartFromCheckpoint();

    Command.Builder adopt = Command.newBuilder().setAdoptLoad(7);
    assertThat(apply(adopt).getFirst().getStored()).isEqualTo(600);
    assertThat(apply(adopt).getFirst().hasTryAgain()).isTrue();
    assertThat(live()).containsExactlyInAnyOrderElementsOf(events);
  }

  @Test
  void aWriteBetweenStagingAndAdoptionStillConflicts() throws IOException {
    stage(7, Events.many("b", 600));
    state.contents().loads().whenPrepared(7).join();
    apply(writes(write(event("b599", 1, "someone else"))));

    assertThat(apply(Command.newBuilder().setAdoptLoad(7)).getFirst().hasConflict()).isTrue();
    assertThat(live()).containsExactly(event("b599", 1, "someone else"));
  }

  @Test
  void aDroppedLoadCannotBeAdopted() throws IOException {
    stage(7, Events.many("b", 600));
    apply(Command.newBuilder().setDropLoad(7));

    assertThat(apply(Command.newBuilder().setAdoptLoad(7)).getFirst().hasTryAgain()).isTrue();
    assertThat(live()).isEmpty();
  }

  @Test
  void anEntryOfALaterFormatIsNotGuessedAt() {
    byte[] command =
        Command.newBuilder().setFormat(Commands.FORMAT + 1).setDropLoad(1).build().toByteArray();

    assertThatThrownBy(() -> state.apply(new LogEntry(next(), ByteBuffer.wrap(command), List.of())))
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageStartingWith("a log entry has format 9, but this release reads format 8");
  }

  @Test
  void aSealedLoadPutsOffCorrectionsOfTheRowsThatItRemoves() throws IOException {
    Details ofRow = Details.NONE.withTags(ImmutableSortedMap.of("table", "t")).withSource("omop");
    List<String> ids = List.of("AAAAAAAAAAAAAA", "BBBBBBBBBBBBBB");
    stage(6, ids.stream().map(id -> event(id, 1, "p1").with(ofRow)).toList());
    apply(Command.newBuilder().setAdoptLoad(6));
    var change =
        SourceChange.newBuilder().setSource("omop").setRemoves(true).setComparedAt(position);
    stage(7, change.build(), bulk -> bulk.remove(ids.getFirst()));
    Event ofRemoved = event(ids.getFirst(), 2, "p2");

    apply(hold(2, /* seals= */ true));
    apply(hold(1, /* seals= */ false));
    restartFromCheckpoint();

    assertThat(apply(writes(write(ofRemoved))).getFirst().hasTryAgain()).isTrue();
    assertThat(apply(part("c", ofRemoved)).getFirst().hasTryAgain()).isTrue();
    assertThat(state.contents().store().patients().nextNumber()).isEqualTo(1);
    assertThat(apply(writes(write(Event.retraction(ids.getLast(), 2)))).getFirst().getStored())
        .isEqualTo(1);
    apply(hold(3, /* seals= */ false));
    assertThat(apply(writes(write(ofRemoved))).getFirst().getStored()).isEqualTo(1);
  }

  @Test
  void aWriteThatCannotBeReadIsRefusedAndTheOthersOfItsEntryCount() throws IOException {
    Event unreadable = event("e3", 1, "p7\u001c");

    List<Verdict> verdicts =
        apply(5, writes(write(event("e2", 1, "p2"), unreadable), write(event("e1", 1, "p1"))));

    assertThat(verdicts).extracting(Verdict::hasConflict).containsExactly(true, false);
    assertThat(apply(5, part("c", unreadable)).getFirst().hasConflict()).isTrue();
    assertThat(live()).containsExactly(event("e1", 1, "p1"));
  }

  /** A replica that had gone back to its checkpoint may have numbered the load. */
  @Test
  void aLoadWithTheNumberOfAnErasedNameIsSentAgain() throws IOException {
    var comparedAfterIt = SourceChange.newBuilder().setComparedAt(9).build();
    stage(7, comparedAfterIt, bulk -> bulk.add(event("e1", 1, "p1")));
    state.contents().erasePatients(position, new int[] {0});

    assertThat(apply(Command.newBuilder().setAdoptLoad(7)).getFirst().hasTryAgain()).isTrue();
    assertThat(live()).isEmpty();
  }
}
