package org.halvern.formats.fhir;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.halvern.formats.DataSet;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventTimes;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.KnownCorrections;
import org.halvern.formats.dataset.Terms;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.SourceFolder;
import org.halvern.formats.source.ListedPatient;
import org.halvern.formats.source.LoadOrder.Mode;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;

/** A source's folder, and the events that a site would have of it if every stop were confirmed. */
final class LoadedSource {
  private final Path root;
  private final List<Event> events = new ArrayList<>();
  private final List<String> listed = new ArrayList<>();
  private List<String> errors = List.of();
  private String manifest = "";
  private long change;
  private Predicate<String> isErased = Terms.NOBODY;
  private Map<String, String> successors = Map.of();

  LoadedSource(Path parent) throws IOException {
    root = Files.createTempDirectory(parent, "source");
  }

  /** For the later loads. Here and in resources, JSON may have single quotes. */
  LoadedSource withManifest(String json) {
    manifest = json;
    return this;
  }

  List<String> load(Mode mode, String... resources) throws IOException {
    return load(mode, Notation.DEFAULT, resources);
  }

  /** Returns its stops. */
  List<String> load(Mode mode, Notation notation, String... resources) throws IOException {
    Path export = Files.createTempDirectory(root, "export");
    Files.writeString(
        export.resolve("all.ndjson"), String.join("\n", resources).replace('\'', '"'));
    if (!manifest.isEmpty()) {
      Files.writeString(export.resolve("manifest.json"), manifest.replace('\'', '"'));
    }
    List<Event> sent = new ArrayList<>();
    listed.clear();
    EventSink site =
        event -> {
          if (ListedPatient.isOne(event)) {
            listed.add(event.patient());
          } else if (!event.deleted()
              && event.details().tags().containsKey("table")
              && event.id().matches("[rc].{14,}")) {
            sent.add(event.withId(RowIds.own(event.id())));
          }
        };
    try (SourceFolder folder = SourceFolder.lock(root.resolve("kept"), () -> {});
        RowStore rows = folder.open(change)) {
      if (mode == Mode.REPLACE) {
        rows.sendAll();
      }
      var terms = new Terms(1, mode, "", false, false, KnownCorrections.NONE, isErased, Set.of());
      var intake = new Intake(List.of(List.of(site)), terms, rows, () -> {});
      DataSet.inFolder(export, null).read(notation, intake);
      assertThat(sent).allMatch(event -> rows.sendsAll() || listed.contains(event.patient()));
      events.removeIf(event -> rows.sendsAll() || listed.contains(event.patient()));
      events.addAll(sent);
      rows.save(intake.declared().tables());
      change = rows.change();
      folder.confirm(change);
      successors = intake.declared().successors();
      errors = intake.declared().errors();
      return intake.declared().stops();
    }
  }

  /** Leaves the kept rows without the notes that release 0.4 did not write. */
  LoadedSource asKeptByRelease04() throws IOException {
    try (SourceFolder folder = SourceFolder.lock(root.resolve("kept"), () -> {});
        RowStore rows = folder.open(change)) {
      rows.notes().keySet().removeIf(note -> note.matches(".*(rules|texts|decimal).*"));
      rows.save(rows.tables());
      change = rows.change();
      folder.confirm(change);
    }
    return this;
  }

  /** As the sites and the command do. Later loads know of these patients. */
  LoadedSource erase(Set<String> patients) throws IOException {
    isErased = Set.copyOf(patients)::contains;
    events.removeIf(event -> isErased.test(event.patient()));
    try (SourceFolder folder = SourceFolder.lock(root.resolve("kept"), () -> {})) {
      folder.rewrite(rows -> ErasedResources.rowsLeft(rows, isErased));
    }
    return this;
  }

  /** The merges that the last load told the site of. */
  Map<String, String> successors() {
    return successors;
  }

  /** By type and id. */
  Map<String, KeptCopy> keptCopies() throws IOException {
    Map<String, KeptCopy> copies = new ConcurrentHashMap<>();
    try (SourceFolder folder = SourceFolder.lock(root.resolve("kept"), () -> {});
        RowStore rows = folder.open(change)) {
      rows.forEachOwner(
          owner ->
              KeptCopy.among(rows.rowsOf(owner))
                  .forEach(copy -> assertThat(copies.put(copy.key(), copy)).isNull()));
    }
    return copies;
  }

  List<Event> events() {
    return events;
  }

  /** The patients whom the last load touched, unless it sent all. */
  List<String> listed() {
    return listed;
  }

  /** Why the last export may not be whole. */
  List<String> errors() {
    return errors;
  }

  /** Those of the events whose codes start so, in order. */
  List<String> dates(String code) {
    return events.stream()
        .filter(event -> event.code().startsWith(code))
        .map(event -> EventTimes.formatDate(event.localDate()))
        .sorted()
        .toList();
  }

  /** All that is kept. */
  String keptText() throws IOException {
    Queue<String> text = new ConcurrentLinkedQueue<>();
    try (SourceFolder folder = SourceFolder.lock(root.resolve("kept"), () -> {});
        RowStore rows = folder.open(change)) {
      rows.forEachOwner(
          owner -> {
            for (KeptRow row : rows.rowsOf(owner)) {
              text.add(owner + row.key() + row.refers() + new String(row.body(), UTF_8));
            }
          });
    }
    return String.join("\n", text);
  }
}
