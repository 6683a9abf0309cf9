package org.halvern.storage.write;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.Event;
import org.halvern.storage.BatchOutcome;
import org.halvern.storage.EventBatch;
import org.halvern.storage.PatientTable;
import org.halvern.storage.RevisionEdition;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.state.Content;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.StoreState;
import org.halvern.storage.state.Tail;
import org.jspecify.annotations.Nullable;

/** A batch of events, judged whole against one state before any of it is stored. */
public final class LiveBatch {
  private record Revision(String id, long number) {}

  private record Admitted(
      EventBatch.Entry entry, int patient, int heapBytes, LongArrayList killStamps) {}

  private final StoreState state;
  private final RevisionRules admission;
  private final List<Admitted> admitted = new ArrayList<>();
  private final BatchOutcome outcome;

  /** The batch will be born at the state's stamp. */
  public LiveBatch(
      StoreState state, PatientTable patients, EventBatch events, RevisionEdition edition) {
    this(state, patients, events, new RevisionRules(state, edition));
  }

  /** For stored events in another spelling, each of which takes the place of its own revision. */
  public static LiveBatch restating(StoreState state, PatientTable patients, EventBatch events) {
    return new LiveBatch(state, patients, events, RevisionRules.forRestating(state));
  }

  private LiveBatch(
      StoreState state, PatientTable patients, EventBatch events, RevisionRules admission) {
    this.state = state;
    this.admission = admission;
    Event conflicting;
    try (admission) {
      conflicting = admit(events, patients);
    }
    outcome =
        conflicting == null
            ? new BatchOutcome.Applied(admitted.size())
            : new BatchOutcome.Conflict(conflicting.id(), conflicting.revision());
  }

  public BatchOutcome outcome() {
    return outcome;
  }

  /** Returns the first event that conflicts, if one does. */
  private @Nullable Event admit(EventBatch events, PatientTable patients) {
    Map<String, Long> highest = HashMap.newHashMap(events.size());
    for (EventBatch.Entry entry : events.entries()) {
      Event event = entry.bare();
      Content.requireStorable(event);
      highest.merge(event.id(), event.revision(), Math::max);
    }
    Map<Revision, EventBatch.Entry> seen = HashMap.newHashMap(events.size());
    for (EventBatch.Entry entry : events.entries()) {
      Event event = entry.event();
      EventBatch.Entry copy = seen.putIfAbsent(new Revision(event.id(), event.revision()), entry);
      if (copy != null) {
        if (!admission.repeats(event, copy.event())) {
          return event;
        }
        continue;
      }
      Content content = Content.of(event, patients.numberOf(event.patient()));
      RevisionRules.Verdict verdict =
          admission.judge(new EventId(event.id()), event.revision(), content);
      if (verdict == RevisionRules.Verdict.CONFLICT) {
        return event;
      }
      if (verdict == RevisionRules.Verdict.NEW && highest.remove(event.id(), event.revision())) {
        var killStamps = new LongArrayList(0);
        admission.supersede(event.revision(), state.stamp(), killStamps::add);
        admitted.add(new Admitted(entry, content.patient(), event.heapBytes(), killStamps));
      }
    }
    return null;
  }

  /** Appends a batch that has no conflict to the open tail, and returns the state that shows it. */
  public StoreState store() {
    for (Admitted row : admitted) {
      if (!row.entry.bare().deleted() && row.patient == PatientTable.ABSENT) {
        throw new IllegalStateException("a patient was not registered before their first event");
      }
    }
    Layer open = state.tails().getLast();
    Tail tail = open.tail();
    for (Admitted row : admitted) {
      Event bare = row.entry.bare();
      int number =
          tail.append(
              bare.id(),
              bare.revision(),
              state.stamp(),
              Content.of(bare, row.patient),
              row.entry.texts(),
              row.heapBytes);
      for (long killStamp : row.killStamps.toArray()) {
        admission.kill(tail, number, killStamp);
      }
    }
    var grown = new Layer(tail, open.rows() + admitted.size(), open.kills());
    return state.mapLayers(layer -> admission.addKills(layer.equals(open) ? grown : layer));
  }
}
