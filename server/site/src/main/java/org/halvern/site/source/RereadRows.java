package org.halvern.site.source;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.formats.earlier.Edit;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;

/** What a load's batches gather for {@link EarlierCorrections}. For one thread at a time. */
final class RereadRows {
  /** It ends at a correction, so it waits until that has been carried over. */
  record Span(Event event, StoredIds.Ids ids, boolean isOnlyKept) {}

  // By the ids of the corrections.
  final Map<String, Edit> edits = new HashMap<>();
  final Map<String, Event> ofResources = new HashMap<>();
  final ListMultimap<String, Event> leftOut = ArrayListMultimap.create();

  /** Those of stays that were retracted while an earlier release left them open. */
  final List<Event> loneDischarges = new ArrayList<>();

  final CorrectedEnds ends = new CorrectedEnds();
  final List<Span> spans = new ArrayList<>();

  private long heapBytes;

  void noteSpan(Span span) {
    spans.add(span);
    heapBytes += Held.inEvent(span.event());
  }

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
    spans.addAll(more.spans);
    heapBytes += more.heapBytes;
  }

  long heapBytes() {
    return heapBytes;
  }
}
