package org.halvern.site.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.Events.event;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.halvern.formats.source.Hold;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Withdrawals;
import org.halvern.replication.Mark;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.PurgePatients;
import org.halvern.site.proto.SiteCheckpoint;
import org.halvern.site.proto.Write;
import org.halvern.storage.NewestRows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasedPatientsTest extends AppliedEntries {
  private static final Event ERASED = event("e1", 2, "leaver");
  private static final Event OF_ANOTHER = event("e1", 2, "stayer");

  @Test
  void anotherPatientsEventConflictsWithWhatAnErasureLeft() throws IOException {
    apply(writes(write(ERASED)));
    order();
    assertThat(apply(writes(write(ERASED))).getFirst().hasStored()).as("before the purge").isTrue();
    purge();

    assertThat(apply(writes(write(ERASED))).getFirst().hasStored()).isTrue();
    assertThat(apply(writes(write(OF_ANOTHER))).getFirst().hasConflict()).isTrue();
    assertThat(apply(part("c", OF_ANOTHER)).getFirst().hasConflict()).isTrue();
    Write both = write(ERASED.withId("e2"), OF_ANOTHER.withId("e2"));
    assertThat(apply(writes(both)).getFirst().hasConflict()).isTrue();
    stage(7, List.of(OF_ANOTHER));
    assertThat(apply(adopt()).getFirst().hasConflict()).isTrue();
  }

  @Test
  void anErasedPatientsWriteDoesNotTakeThePlaceOfAnothersWaitingPart() throws IOException {
    order();
    apply(part("c", OF_ANOTHER));

    assertThat(apply(writes(write(ERASED))).getFirst().hasConflict()).isTrue();
  }

  @Test
  void theLastReleasesEntriesAreAppliedAsItDidAndLeaveACheckpointThatItReads() throws IOException {
    int old = Commands.FIFTH_FORMAT;
    apply(old, writes(write(ERASED)));
    apply(old, Command.newBuilder().setPurge(PurgePatients.newBuilder().addPatients(0)));
    apply(old, writes(write(OF_ANOTHER, event("e2", 1, "stayer"))));
    Event twice = OF_ANOTHER.withId("twice");
    assertThat(
            apply(old, writes(write(twice.erased().orElseThrow(), twice))).getFirst().hasStored())
        .isTrue();
    Path checkpoint = Files.createDirectory(folder.resolve("old"));
    try (var capture = state.capture(new Mark(position, position))) {
      capture.writeTo(checkpoint);
    }
    stage(7, List.of(OF_ANOTHER, event("e3", 1, "stayer")));
    apply(old, adopt());

    assertThat(live()).extracting(Event::id).containsExactlyInAnyOrder("e2", "e3");
    byte[] saved = Files.readAllBytes(checkpoint.resolve("site.state"));
    assertThat(SiteCheckpoint.parseFrom(saved).getFormat()).isEqualTo(old);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadFromBeforeTheErasureIsSentAgain(boolean isToBeSealed) throws IOException {
    stage(7, List.of(event("e1", 1, "leaver"), event("e2", 1, "stayer")));
    order();

    assertThat(apply(isToBeSealed ? hold(1, true) : adopt()).getFirst().hasTryAgain()).isTrue();
    assertThat(live()).isEmpty();
  }

  @Test
  void aLoadThatWasSealedBeforeTheErasureCountsWithoutThePatient() throws IOException {
    stage(7, List.of(event("e1", 1, "leaver"), event("e2", 1, "stayer")));
    apply(hold(1, true));
    order();

    assertThat(apply(adopt()).getFirst().hasStored()).isTrue();
    assertThat(live()).containsExactly(event("e2", 1, "stayer"));
  }

  @Test
  void aWriteThatALaggingReplicaLetThroughOrdersTheErasureAnew() throws IOException {
    order();
    long ordered = state.contents().withdrawals().progress().getOrderedAt();

    apply(writes(write(ERASED)));

    assertThat(state.contents().withdrawals().progress().getOrderedAt()).isGreaterThan(ordered);
  }

  @Test
  void aHoldGoesWithItsErasedEvent() throws IOException {
    List<Event> events = List.of(event("e1", 1, "leaver"), event("e2", 1, "stayer"));
    stage(7, events.stream().map(event -> event.with(Details.NONE.withSource("lab"))).toList());
    apply(adopt());
    apply(writes(write(events.getFirst(), events.getLast())));
    order();
    purge();

    try (NewestRows rows = state.contents().store().newestRows();
        NewestRows.Finder finder = rows.new Finder()) {
      assertThat(events)
          .extracting(event -> finder.find(Hold.of(event).id()).isPresent())
          .containsExactly(false, true);
    }
  }

  private static Command.Builder adopt() {
    return Command.newBuilder().setAdoptLoad(7);
  }

  private void order() throws IOException {
    var keys = ByteBuffer.wrap(Withdrawals.keysOf(List.of("leaver")));
    for (byte[] piece : Withdrawals.of(keys, Withdrawals.Order.ERASE, 1).encodeInPieces(1 << 20)) {
      apply(Command.newBuilder().setWithdrawals(ByteString.copyFrom(piece)));
    }
  }

  private void purge() throws IOException {
    int leaver = state.contents().store().patients().numberOf("leaver");
    apply(Command.newBuilder().setPurge(PurgePatients.newBuilder().addPatients(leaver)));
  }
}
