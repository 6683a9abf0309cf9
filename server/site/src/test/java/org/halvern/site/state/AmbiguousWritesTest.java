package org.halvern.site.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.site.Events.event;

import java.io.IOException;
import java.util.List;
import org.halvern.formats.source.UnloadedId;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.site.proto.Command;
import org.halvern.site.proto.Erasure;
import org.halvern.site.proto.LostIds;
import org.halvern.site.proto.PurgePatients;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.Verdict;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log of release 0.6 retracts an unloaded event of a patient whom it has purged. */
class AmbiguousWritesTest extends AppliedEntries {
  private static final String ID = "hAbCdEfGhIjKlMnOp";
  private static final Event BESIDE = event("beside", 1, "stayer");

  @BeforeEach
  void load() throws IOException {
    format = Commands.SEVENTH_FORMAT;
    apply(writes(write(ofSource(ID, "leaver"))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsSavedIfOnlyTheRowSavesItWhateverTheReplayCompacts(boolean startsAfterThePurge)
      throws IOException {
    unload(List.of(UnloadedId.rowFor(ID, "s")));
    state.contents().store().compact(); // A checkpoint leaves purged rows out of the tail.
    purge();
    if (startsAfterThePurge) {
      restartFromCheckpoint();
    }
    state.contents().store().compact();

    assertThat(retract().hasStored()).isTrue();
    assertThat(live()).containsExactly(BESIDE);
    assertThat(state.ambiguousWrites()).hasContent(position + "," + ID);
  }

  @Test
  void itIsSavedIfOnlyTheRowRefusesIt() throws IOException {
    unload(List.of());
    change(2, ofTheSource().setGeneration(position), List.of(ofSource("again", "stayer")));
    assertThat(retract().getConflict()).as("before the purge").contains("was unloaded");
    purge();

    assertThat(retract().hasStored()).isTrue();
    assertThat(state.ambiguousWrites()).hasContent(position + "," + ID);
  }

  @Test
  void aBlankedNameStopsNoReplay() throws IOException {
    unload(List.of());
    purge();
    apply(
        Command.newBuilder().setErasure(Erasure.newBuilder().addPatients(0).setUnusedAt(position)));

    assertThat(retract().hasStored()).isTrue();
    assertThat(state.ambiguousWrites()).doesNotExist();
  }

  @Test
  void aServingReplicaLetsGoOfTheRowsAndThenRefusesAsTheOthersDo() throws IOException {
    unload(List.of(UnloadedId.rowFor(ID, "s")));
    state.contents().store().compact();
    purge();
    assertThat(state.contents().store().erasePurged()).isFalse();
    state.contents().endReplay();
    assertThat(state.contents().store().erasePurged()).isTrue();

    assertThat(retract().hasConflict()).isTrue();
    assertThat(state.ambiguousWrites()).doesNotExist();
  }

  @Test
  void afterAnEntryOfThisReleaseTheRowCountsForNoEntry() throws IOException {
    unload(List.of(UnloadedId.rowFor(ID, "s")));
    purge();
    apply(Commands.FORMAT, writes());

    assertThat(retract().hasConflict()).isTrue();
    restartFromCheckpoint();
    assertThat(retract().hasConflict()).isTrue();
  }

  private void unload(List<Event> rows) throws IOException {
    change(1, ofTheSource().addEmptied("s").addEmptied("s*"), rows);
  }

  private SourceChange.Builder ofTheSource() {
    return SourceChange.newBuilder()
        .setSource("s")
        .setComparedAt(position)
        .setLostIds(LostIds.getDefaultInstance());
  }

  private void change(long loadId, SourceChange.Builder change, List<Event> rows)
      throws IOException {
    stage(loadId, change.build(), bulk -> rows.forEach(bulk::add));
    assertThat(apply(Command.newBuilder().setAdoptLoad(loadId)).getFirst().hasStored()).isTrue();
  }

  private void purge() throws IOException {
    apply(Command.newBuilder().setPurge(PurgePatients.newBuilder().addPatients(0)));
  }

  private Verdict retract() throws IOException {
    return apply(writes(write(Event.retraction(ID, 2), BESIDE))).getFirst();
  }

  private static Event ofSource(String id, String patient) {
    return event(id, 1, patient).with(Details.NONE.withSource("s"));
  }
}
