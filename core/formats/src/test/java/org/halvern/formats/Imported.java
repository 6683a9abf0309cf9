package org.halvern.formats;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.Terms;
import org.halvern.model.Event;

/** What a folder became when it was dealt over many sites. */
public record Imported(Map<Event, Integer> siteOfEvent, Intake intake) {
  static final int SITES = 60;

  private static final Path NO_EVENTS = Path.of("src/test/resources/datasets/fhir-no-events");

  public static Imported from(Path folder) throws IOException {
    return from(folder, Notation.DEFAULT);
  }

  static Imported from(Path folder, Notation notation) throws IOException {
    Map<Event, Integer> events = new LinkedHashMap<>();
    List<EventSink> sites =
        IntStream.range(0, SITES)
            .<EventSink>mapToObj(site -> withoutNotices(event -> events.put(event, site)))
            .toList();
    DataSet data = DataSet.inFolder(folder, null);
    // FHIR's own files would count in place of the kept resources.
    DataSet again = data.format().equals("FHIR") ? DataSet.inFolder(NO_EVENTS, null) : data;
    return new Imported(
        events,
        TwoReadings.of(
            sites,
            Terms.USUAL,
            intake -> (intake.kept().isFirst() ? data : again).read(notation, intake)));
  }

  /** Leaves out the notices of ids that events no longer have. */
  public static EventSink withoutNotices(EventSink sink) {
    return event -> {
      if (!event.deleted()) {
        sink.write(event);
      }
    };
  }

  /** Each event as "code time [value unit]". */
  List<String> lines() {
    List<String> lines = new ArrayList<>();
    for (Event event : siteOfEvent.keySet()) {
      String value = event.hasValue() ? " " + event.value() + " " + event.unit() : "";
      lines.add(event.code() + " " + EventTimes.format(event.time()) + value);
    }
    return lines;
  }

  /** As the files of rules write an event. */
  public static String shown(Event event) {
    var details = event.details();
    var text = new StringBuilder(event.patient() + " " + event.code().replace("SNOMED:", "$"));
    text.append(' ').append(shown(event.time()));
    if (details.end() != null) {
      text.append("..").append(details.end().isOpen() ? "open" : shown(details.end().time()));
    }
    if (event.hasValue()) {
      text.append(" = ").append(new BoundedValue(event.value(), details.bound()).text());
      text.append(' ').append(event.unit());
    }
    for (String key : List.of("result", "range_low", "range_high", "days_supply")) {
      if (details.tags().containsKey(key)) {
        text.append(' ').append(key).append('=').append(details.tags().get(key));
      }
    }
    return text.toString().strip();
  }

  private static String shown(long time) {
    return EventTimes.format(time).replace("T00:00:00Z", "").replace(":00:00Z", "");
  }

  Map<String, Long> skippedByReason() {
    Map<String, Long> skipped = new HashMap<>();
    for (var tally : intake.tallies().values()) {
      tally.skipped().forEach((reason, rows) -> skipped.merge(reason, rows.count(), Long::sum));
    }
    return skipped;
  }
}
