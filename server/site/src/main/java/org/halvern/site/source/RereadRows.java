package org.halvern.site.source;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.formats.earlier.Edit;
import org.halvern.model.Event;

/** What a load's batches gather for {@link EarlierCorrections}. For one thread at a time. */
final class RereadRows {
  // By the ids of the corrections.
  final Map<String, Edit> edits = new HashMap<>();
  final Map<String, Event> ofResources = new HashMap<>();
  final ListMultimap<String, Event> leftOut = ArrayListMultimap.create();

  /** Those of stays that were retracted while an earlier release left them open. */
  final List<Event> loneDischarges = new ArrayList<>();

  final CorrectedEnds ends = new CorrectedEnds();

  private long heapBytes;

  void noteEnd(Event reading, Event correction, String endedId) {
    ends.note(new Edit(reading, correction), endedId);
    heapBytes += Held.inEvent(reading) + Held.inEvent(correction);
  }

  void noteEdit(Event reading, Event correction) {
    edits.put(correction.id(), new Edit(reading, correction));
    heapBytes += Held.inEvent(reading) + 2 * Held.inEvent(correction);
  }

  void noteOfResource(Event correction) {
    ofResources.put(correction.id(), correction);
    heapBytes += Held.inEvent(correction);
  }

  void noteLeftOut(Event event, Event correction) {
    leftOut.put(correction.id(), event);
    heapBytes += Held.inEvent(event);
  }

  void noteLoneDischarge(Event discharge) {
    loneDischarges.add(discharge);
    heapBytes += Held.inEvent(discharge);
  }

  void add(RereadRows more) {
    edits.putAll(more.edits);
    ofResources.putAll(more.ofResources);
    leftOut.putAll(more.leftOut);
    loneDischarges.addAll(more.loneDischarges);
    ends.add(more.ends);
    heapBytes += more.heapBytes;
  }

  long heapBytes() {
    return heapBytes;
  }
}
