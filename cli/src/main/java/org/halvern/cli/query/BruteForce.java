package org.halvern.cli.query;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.halvern.cli.common.ProgressDisplay;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventStreamReader;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Event;
import org.halvern.reference.Reference;
import org.halvern.reference.ReportSums;

/**
 * Runs the reference over more events than fit in memory. They are dealt by patient into private
 * temporary files, each of which then holds whole timelines. Many threads may write.
 */
final class BruteForce implements EventSink, AutoCloseable {
  static final int PILES = 256;

  private record Pile(Path file, OutputStream out, EventStreamWriter events) {}

  private final Reference reference;
  private final ReportSums reports;
  private final Set<String> earlier;
  private final Path folder = Files.createTempDirectory("halvern-verify");
  private final List<Pile> piles = new ArrayList<>();

  /**
   * @param reports is given each member but the earlier ones
   */
  BruteForce(Reference reference, ReportSums reports, Set<String> earlier) throws IOException {
    this.earlier = earlier;
    this.reports = reports;
    this.reference = reference;
    folder.toFile().deleteOnExit(); // For Ctrl-C.
    for (int i = 0; i < PILES; i++) {
      Path file = folder.resolve(String.valueOf(i));
      file.toFile().deleteOnExit();
      var out = new BufferedOutputStream(Files.newOutputStream(file));
      piles.add(new Pile(file, out, new EventStreamWriter(out)));
    }
  }

  @Override
  public void write(Event event) throws IOException {
    if (reference.reads(event)) {
      Pile pile = piles.get(Math.floorMod(event.patient().hashCode(), PILES));
      synchronized (pile.events()) {
        pile.events().write(event);
      }
    }
  }

  /** The cohort, once every event is written. Each pile counts one towards the progress. */
  Set<String> members(ProgressDisplay progress) {
    return IntStream.range(0, PILES)
        .parallel()
        .mapToObj(index -> membersOf(piles.get(index), progress))
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  private List<String> membersOf(Pile pile, ProgressDisplay progress) {
    Map<String, List<Event>> timelines = new HashMap<>();
    try {
      pile.events().finish();
      try (var events =
          new EventStreamReader(new BufferedInputStream(Files.newInputStream(pile.file())))) {
        events.transferTo(
            e -> timelines.computeIfAbsent(e.patient(), _ -> new ArrayList<>()).add(e));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    timelines.values().removeIf(timeline -> !reference.isMember(timeline));
    Maps.filterKeys(timelines, patient -> !earlier.contains(patient))
        .values()
        .forEach(timeline -> reference.report(timeline, reports));
    progress.add(1);
    return List.copyOf(timelines.keySet());
  }

  @Override
  public void close() throws IOException {
    try {
      for (Pile pile : piles) {
        pile.out().close();
      }
    } finally {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
