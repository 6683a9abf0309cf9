package org.halvern.site.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.RefusalStep;
import org.halvern.site.proto.RefusedRequestsState;
import org.halvern.site.proto.RequestAt;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.Verdict;
import org.halvern.site.proto.Write;
import org.halvern.storage.PatientTable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RefusedRequestsTest extends AppliedEntries {
  private static final long REQUEST = 77;
  private static final Event RIVAL = event("e1", 1, "rival");
  private static final Event BYSTANDER = event("e2", 1, "bystander");

  @BeforeEach
  void storeTheFirstEvent() throws IOException {
    apply(writes(write(event("e1", 1, "p1"))));
  }

  @Test
  void aCopyStaysRefusedForADayAfterItsConflictHasGone() throws IOException {
    String reason = send(copyOf(REQUEST)).getConflict();
    assertThat(send(copyOf(REQUEST)).getConflict()).isEqualTo(reason).contains("e1");
    endTheConflict();
    for (long period = 0; period < RefusedRequests.PERIODS_IN_A_DAY; period++) {
      // Any entry may be committed twice.
      endPeriod(period);
      endPeriod(period);
    }
    restartFromCheckpoint();

    assertThat(send(copyOf(REQUEST)).getConflict()).contains("Idempotency-Key");
    assertThat(live()).doesNotContain(BYSTANDER);
    assertThat(state.contents().store().patients().numberOf("bystander"))
        .isEqualTo(PatientTable.ABSENT);

    endPeriod(RefusedRequests.PERIODS_IN_A_DAY);
    assertThat(send(copyOf(REQUEST)).getStored()).isEqualTo(1);
  }

  @Test
  void anotherRequestWithTheSameEventsIsSaved() throws IOException {
    send(copyOf(REQUEST));
    endTheConflict();

    assertThat(send(copyOf(REQUEST + 1)).getStored()).isEqualTo(1);
  }

  @Test
  void aPartStaysRefused() throws IOException {
    Command.Builder part = part("c1");
    part.getPartBuilder().setWrite(copyOf(REQUEST));
    assertThat(apply(part).getFirst().hasConflict()).isTrue();
    endTheConflict();
    part.getPartBuilder().setWrite(copyOf(REQUEST));

    assertThat(apply(part).getFirst().hasConflict()).isTrue();
  }

  @Test
  void whilePartsWaitOnlyTheLastTryIsRemembered() throws IOException {
    apply(part("c1", event("e3", 1, "p1")));
    assertThat(send(copyOf(REQUEST)).getPartsWaiting()).isTrue();
    send(copyOf(REQUEST + 1).setFollowsDecisions(true));
    endTheConflict();

    assertThat(send(copyOf(REQUEST + 1)).hasConflict()).isTrue();
    assertThat(send(copyOf(REQUEST)).getStored()).isEqualTo(1);
  }

  @Test
  void aCopyThatIsStagedAlreadyIsNotAdopted() throws IOException {
    stageCopy();
    assertThat(refuseLoad(position).hasConflict()).isTrue();

    assertThat(apply(Command.newBuilder().setAdoptLoad(7)).getFirst().hasConflict()).isTrue();
    assertThat(live()).doesNotContain(BYSTANDER);
  }

  @Test
  void aLoadIsNotRefusedIfACopyWasSavedWhileItWasCompared() throws IOException {
    stageCopy();
    long begunAt = position;
    apply(Command.newBuilder().setAdoptLoad(7));
    restartFromCheckpoint();

    assertThat(refuseLoad(begunAt).hasTryAgain()).isTrue();
  }

  @Test
  void aRefusalThatHasNoRoomSaysSo() {
    var refused = new RefusedRequests(RefusedRequestsState.getDefaultInstance());
    for (long request = 1; request <= RefusedRequests.MOST; request++) {
      var _ = refused.remember(request, RefusedRequests.REFUSED_BEFORE);
    }
    var restored = new RefusedRequests(refused.toSaved());

    assertThat(restored.remember(-1, RefusedRequests.REFUSED_BEFORE).getNotRemembered()).isTrue();
    assertThat(List.of(1L, 500_000L, (long) RefusedRequests.MOST)).allMatch(restored::has);
  }

  private Write.Builder copyOf(long request) {
    return write(RIVAL, BYSTANDER).toBuilder().setRequest(request);
  }

  private Verdict send(Write.Builder write) throws IOException {
    return apply(writes(write.build())).getFirst();
  }

  private void endTheConflict() throws IOException {
    apply(writes(write(event("e1", 2, "p1"))));
  }

  private void stageCopy() throws IOException {
    stage(7, SourceChange.newBuilder().setRequest(REQUEST).build(), bulk -> bulk.add(BYSTANDER));
  }

  private Verdict refuseLoad(long begunAt) throws IOException {
    var load = RequestAt.newBuilder().setRequest(REQUEST).setAt(begunAt);
    return apply(Command.newBuilder().setRefusals(RefusalStep.newBuilder().setLoad(load)))
        .getFirst();
  }

  private void endPeriod(long period) throws IOException {
    apply(Command.newBuilder().setRefusals(RefusalStep.newBuilder().setEndsPeriod(period)));
  }

  private static Event event(String id, long revision, String patient) {
    return new Event(id, revision, false, patient, "A", 0, Double.NaN, "", Details.NONE);
  }
}
