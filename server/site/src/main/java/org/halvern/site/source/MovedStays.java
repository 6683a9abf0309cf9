package org.halvern.site.source;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.halvern.formats.EventStream;
import org.halvern.formats.EventStreamReader;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.StayTimes;
import org.halvern.formats.source.Crosscheck;
import org.halvern.formats.source.Records;
import org.halvern.model.Event;
import org.halvern.storage.PatientTable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Refuses a load whose merges bring together stored stays that one load would have joined. For one
 * thread at a time.
 */
final class MovedStays {
  /** By patient, the stays that have not moved. Only those of a load with merges are kept. */
  private final ListMultimap<String, StayTimes> others = ArrayListMultimap.create();

  void noteOfLoad(Event event, LoadRequest request) {
    if (!request.order().successors().isEmpty()) {
      note(event);
    }
  }

  private void note(Event event) {
    if (event.code().equals(Codes.STAY)) {
      others.put(event.patient(), StayTimes.of(event));
    }
  }

  void add(MovedStays more) {
    others.putAll(more.others);
  }

  long heapBytes() {
    return Held.inEntries(others.size());
  }

  /**
   * @param moved stored events that have got another patient
   * @param report gets their stays, for the other sites of a dealt load
   */
  void check(
      List<Event> moved, BatchComparison.Shared shared, Omissions.Rest rest, Crosscheck report)
      throws IOException {
    ListMultimap<String, Event> stays = ArrayListMultimap.create();
    moved.stream()
        .filter(event -> event.code().equals(Codes.STAY))
        .forEach(stay -> stays.put(stay.patient(), stay));
    if (!stays.isEmpty()) {
      report.movedStays().add(EventStream.encode(List.copyOf(stays.values())));
    }
    for (byte[] ofSite : shared.request().order().crosscheck().movedStays()) {
      new EventStreamReader(new ByteArrayInputStream(ofSite))
          .transferTo(stay -> stays.put(stay.patient(), stay));
    }
    if (stays.isEmpty()) {
      return;
    }
    var patients = new RoaringBitmap();
    stays.keySet().stream()
        .mapToInt(shared.patients()::numberOf)
        .filter(number -> number != PatientTable.ABSENT)
        .forEach(patients::add);
    rest.scan(Omissions.VISITS::contains, patients::contains, this::note);
    for (Event stay : stays.values()) {
      StayTimes times = StayTimes.of(stay);
      if (others.get(stay.patient()).stream().anyMatch(times::interferesWith)
          || stays.get(stay.patient()).stream()
              .filter(other -> !Records.of(other).equals(Records.of(stay)))
              .map(StayTimes::of)
              .anyMatch(times::interferesWith)) {
        throw Omissions.refusal(
            shared.request(),
            "merges patients whose stays overlap, and lacks one of those",
            "Encounter");
      }
    }
  }
}
