package org.halvern.site.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.ledger.wire.Outcome.State.DROPPED;
import static org.halvern.ledger.wire.Outcome.State.RELEASED;
import static org.halvern.site.Events.event;

import java.io.IOException;
import java.util.List;
import org.halvern.ledger.wire.Outcome;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.SiteVersion;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.CorrectionPart;
import org.halvern.site.proto.Decisions;
import org.halvern.site.proto.Erasure;
import org.halvern.site.proto.PledgeLoad;
import org.halvern.site.proto.PurgePatients;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.Verdict;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's share of a dealt load takes away the event "old", and brings "new". */
class PledgedLoadsTest extends AppliedEntries {
  private static final long SHARE = 7;

  @BeforeEach
  void stageShare() throws IOException {
    apply(writes(write(ofSource("old"), ofSource("kept"))));
    stage(
        SHARE,
        SourceChange.newBuilder().setSource("s").setRemoves(true).setComparedAt(position).build(),
        bulk -> {
          bulk.remove("old");
          bulk.add(ofSource("new"));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVersionThatReleasesItHasItAndNoLaterWrite(boolean isRewritten) throws IOException {
    long pledged = pledge(SHARE).getPartStamp();
    apply(writes(write(event("early", 1, "p"))));
    long early = position;
    apply(writes(write(event("late", 1, "p"), Event.retraction("kept", 2))));
    var version = new SiteVersion(1, early, early, List.of(), List.of(pledged), 0, 0, 0, false);
    assertThat(state.contents().hasShareOf(version)).isFalse();
    rewriteIf(isRewritten);
    decide(pledged, RELEASED);
    long adopted = position;
    apply(writes(write(Event.retraction("new", 2))));
    apply(Command.newBuilder().setExpireBefore(early));
    rewriteIf(isRewritten);

    assertThat(state.contents().hasShareOf(version)).isTrue();
    assertThat(idsAt(early)).containsExactly("early", "kept", "old");
    assertThat(idsAt(early, pledged)).containsExactly("early", "kept", "new");
    assertThat(idsAt(adopted - 1)).containsExactly("early", "late", "old");
    assertThat(idsAt(adopted)).containsExactly("early", "late", "new");
    assertThat(state.contents().notes().rowsWaitingAt(early)).isEqualTo(2);
    apply(Command.newBuilder().setExpireBefore(early + 1));
    assertThatThrownBy(() -> idsAt(early, pledged)).hasMessageContaining("expired");
  }

  @Test
  void onlyTheLedgerEndsAPledge() throws IOException {
    long pledged = pledge(SHARE).getPartStamp();
    int patient = state.contents().store().patients().numberOf("new");

    apply(Command.newBuilder().setDropLoad(SHARE));
    apply(Command.newBuilder().setErasure(Erasure.newBuilder().addPatients(patient)));
    apply(hold(9, true));
    assertThat(adopt(SHARE).getTryAgain()).isEqualTo(StagedLoads.PLEDGED);
    assertThat(pledge(SHARE).getPartStamp()).isEqualTo(pledged);
    assertThat(idsAt(position)).containsExactly("kept", "old");

    decide(pledged, RELEASED);
    assertThat(live()).extracting(Event::patient).containsExactlyInAnyOrder("kept", "new");
  }

  @Test
  void itPutsOffOnlyWhatBearsOnIt() throws IOException {
    long pledged = pledge(SHARE).getPartStamp();
    stage(1, List.of(event("new", 1, "other")));
    stage(2, SourceChange.newBuilder().setSource("s").build(), _ -> {});
    stage(3, List.of(event("unrelated", 1, "p")));

    assertThat(
            List.of(
                apply(writes(write(event("new", 1, "other")))).getFirst(),
                apply(part("c", Event.retraction("old", 2))).getFirst(),
                adopt(1),
                adopt(2),
                pledge(3)))
        .allMatch(verdict -> verdict.getTryAgain().equals(StagedLoads.PLEDGED));
    assertThat(adopt(3).getStored()).isEqualTo(1);

    decide(pledged, DROPPED);
    assertThat(adopt(SHARE).getTryAgain()).isEqualTo(StagedLoads.NOT_STAGED);
    assertThat(idsAt(position)).containsExactly("kept", "old", "unrelated");
    assertThat(adopt(1).getStored()).isEqualTo(1);
  }

  @Test
  void oneThatTheStoreWouldRefuseIsNotPledged() throws IOException {
    apply(writes(write(event("new", 1, "other"))));

    assertThat(pledge(SHARE).hasConflict()).isTrue();
    assertThat(state.contents().notes().waitingCount()).isZero();
    assertThat(state.contents().loads().size()).isZero();
  }

  @Test
  void anErasureCannotKeepItFromCounting() throws IOException {
    Event repeated = event("repeated", 2, "leaver");
    apply(writes(write(repeated)));
    stage(1, List.of(repeated, event("other", 1, "p")));
    long pledged = pledge(1).getPartStamp();
    int leaver = state.contents().store().patients().numberOf("leaver");
    apply(Command.newBuilder().setPurge(PurgePatients.newBuilder().addPatients(leaver)));

    decide(pledged, RELEASED);

    assertThat(idsAt(position)).containsExactly("kept", "old", "other");
  }

  private void rewriteIf(boolean isDue) throws IOException {
    if (isDue) {
      state.contents().store().compact();
      restartFromCheckpoint();
    }
  }

  private Verdict pledge(long loadId) throws IOException {
    var deal = CorrectionPart.newBuilder().setCorrectionId("deal " + loadId).addSites("a");
    var pledge = PledgeLoad.newBuilder().setLoadId(loadId).setDeal(deal);
    return apply(Command.newBuilder().setPledgeLoad(pledge)).getFirst();
  }

  private Verdict adopt(long loadId) throws IOException {
    return apply(Command.newBuilder().setAdoptLoad(loadId)).getFirst();
  }

  private void decide(long stamp, Outcome.State end) throws IOException {
    Outcome outcome = Outcome.newBuilder().setStamp(stamp).setState(end).build();
    apply(
        Command.newBuilder()
            .setDecisions(Decisions.newBuilder().addOutcomes(outcome.toByteString())));
  }

  private List<String> idsAt(long at, Long... released) {
    return liveAt(at, List.of(released)).stream().map(Event::id).sorted().toList();
  }

  private static Event ofSource(String id) {
    return event(id, 1, id).with(Details.NONE.withSource("s"));
  }
}
