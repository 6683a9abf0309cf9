package org.halvern.synthetic.omop;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.formats.DataSet;
import org.halvern.formats.EventSink;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.Terms;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;

/** Gathers rows, and gives the events that {@code load} makes of them. For one thread. */
final class ImportedRows implements RowSink {
  static final Terms TERMS = new Terms(1, Terms.USUAL.mode(), "", false);

  /** The source that {@code load} names by default. */
  static final String SOURCE = "omop";

  private static final StoredIds IDS = new StoredIds(SOURCE);

  private final OmopRows maker;
  private final TableTexts texts = new TableTexts();
  private final Set<Integer> concepts = new HashSet<>();
  private final Set<Integer> providers = new HashSet<>();

  ImportedRows(OmopRows maker) {
    this.maker = maker;
  }

  @Override
  public void add(OmopTable table, Object... cells) {
    texts.add(table, cells);
    for (int i = 0; i < cells.length; i++) {
      if (cells[i] instanceof Integer id && id != 0) {
        String column = table.columns().get(i);
        if (column.endsWith("_concept_id")) {
          concepts.add(id);
        } else if (column.equals("provider_id")) {
          providers.add(id);
        }
      }
    }
  }

  long rows() {
    return texts.rows();
  }

  /** Once only. */
  List<Event> events() {
    List<Event> events = new ArrayList<>();
    try {
      writeTo(events::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return events;
  }

  /** Once only. The sink is called on several threads, in turn. */
  void writeTo(EventSink sink) throws IOException {
    if (texts.rows() == 0) {
      return;
    }
    List.copyOf(providers).forEach(id -> maker.writeProvider(id, this));
    concepts.forEach(id -> texts.add(OmopTable.CONCEPT, maker.vocabulary().concept(id).cells()));
    Path folder = Files.createTempDirectory("halvern-omop");
    try {
      read(folder, storing(sink));
    } finally {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Keeps events as a site does: under their stored ids, and without the importer's notices. */
  static EventSink storing(EventSink sink) {
    return event -> {
      if (!event.deleted()) {
        sink.write(event.withId(IDS.of(event.id()).stored()));
      }
    };
  }

  private void read(Path folder, EventSink sink) throws IOException {
    for (OmopTable table : OmopTable.values()) {
      byte[] rows = texts.bytes(table);
      if (rows.length > 0) {
        Files.write(
            folder.resolve(table.label() + ".csv"), Bytes.concat(TableTexts.header(table), rows));
      }
    }

    try (RowStore kept = RowStore.scratch()) {
      DataSet.inFolder(folder, null)
          .read(Notation.DEFAULT, new Intake(List.of(List.of(sink)), TERMS, kept, () -> {}));
    }
  }
}
