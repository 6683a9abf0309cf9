package org.halvern.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.Terms;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.kept.SourceFolder;
import org.halvern.model.Event;

/** Reads a data set, and checks that its kept rows give just the events that its files did. */
public final class TwoReadings {
  /** Passes a data set to the intake. */
  public interface Reading {
    void into(Intake intake) throws IOException;
  }

  private TwoReadings() {}

  /** Only the first reading reaches the sites. */
  public static Intake of(List<EventSink> sites, Terms terms, Reading reading) throws IOException {
    Path root = Files.createTempDirectory("kept");
    try (SourceFolder folder = SourceFolder.lock(root.resolve("source"), () -> {})) {
      Set<Map.Entry<Integer, Event>> fromFiles = new HashSet<>();
      Intake first;
      try (RowStore rows = folder.open(0)) {
        first = new Intake(List.of(noting(sites, fromFiles)), terms, rows, () -> {});
        reading.into(first);
        rows.save(first.declared().tables());
      }
      Set<Map.Entry<Integer, Event>> fromKept = new HashSet<>();
      try (RowStore rows = folder.open(first.kept().change())) {
        rows.sendAll();
        List<EventSink> nowhere = sites.stream().<EventSink>map(_ -> _ -> {}).toList();
        reading.into(new Intake(List.of(noting(nowhere, fromKept)), terms, rows, () -> {}));
      }
      assertThat(fromKept).as("the events of the kept rows").isEqualTo(fromFiles);
      return first;
    } finally {
      MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static List<EventSink> noting(List<EventSink> sites, Set<Map.Entry<Integer, Event>> all) {
    return IntStream.range(0, sites.size())
        .<EventSink>mapToObj(
            site -> {
              EventSink noted = Imported.withoutNotices(event -> all.add(Map.entry(site, event)));
              return event -> {
                noted.write(event);
                sites.get(site).write(event);
              };
            })
        .toList();
  }
}
