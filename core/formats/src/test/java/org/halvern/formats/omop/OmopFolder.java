package org.halvern.formats.omop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventTimes;
import org.halvern.formats.Imported;
import org.halvern.formats.Notation;
import org.halvern.formats.TwoReadings;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.Terms;
import org.halvern.model.End;
import org.halvern.model.Event;

/** An OMOP folder that a test writes, and the events that it gives on seven sites. */
final class OmopFolder {
  static final String PERSON =
      "person_id,gender_concept_id,year_of_birth,month_of_birth,day_of_birth,birth_datetime";
  static final String VISITS =
      "visit_occurrence_id,person_id,visit_concept_id,visit_start_date,visit_start_datetime,visit_end_date,visit_end_datetime";
  static final String CONDITIONS =
      "condition_occurrence_id,person_id,condition_concept_id,condition_start_date,condition_start_datetime,visit_occurrence_id";

  final List<Event> events = new ArrayList<>();
  final Map<Event, Integer> sites = new HashMap<>();
  Intake intake;
  private final Path path;

  OmopFolder(Path path) {
    this.path = path;
  }

  OmopFolder with(String table, String... lines) throws IOException {
    Files.write(path.resolve(table + ".csv"), List.of(lines));
    return this;
  }

  OmopFolder load() throws IOException {
    return load("Z", _ -> {});
  }

  OmopFolder load(String zone, Consumer<Intake> prepare) throws IOException {
    if (Concepts.tables(path, Notation.DEFAULT).isEmpty()) {
      with("concept", "concept_id,vocabulary_id,concept_code");
    }
    events.clear();
    var notation = new Notation(ZoneId.of(zone), null, null, UTF_8);
    intake =
        TwoReadings.of(
            IntStream.range(0, 7).mapToObj(this::site).map(Imported::withoutNotices).toList(),
            Terms.USUAL,
            each -> {
              prepare.accept(each);
              each.takeAll(() -> OmopImport.read(path, null, notation, each));
            });
    return this;
  }

  List<Event> all(String code) {
    return events.stream().filter(event -> event.code().equals(code)).toList();
  }

  Event only(String code) {
    return Iterables.getOnlyElement(all(code));
  }

  /** Each as "time" or "time..end", in order. */
  List<String> times(String code) {
    return all(code).stream().map(OmopFolder::span).sorted().toList();
  }

  private static String span(Event event) {
    End end = event.details().end();
    return text(event.time())
        + (end == null ? "" : ".." + (end.isOpen() ? "open" : text(end.time())));
  }

  private static String text(long time) {
    return EventTimes.format(time).replace("T00:00:00Z", "").replace("Z", "");
  }

  private EventSink site(int number) {
    return event -> {
      events.add(event);
      sites.put(event, number);
    };
  }
}
