package org.halvern.cli;

import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventFileReader;
import org.halvern.formats.EventStreamWriter;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    description = {
      "Saves event files at a site, each whole or not at all.",
      "An event file is CSV, plain or gzipped, with a header that names patient, code and time,"
          + " and perhaps id, revision, deleted, value and unit. Files are saved in order, up to"
          + " the first that fails. Loading a file again changes nothing."
    })
final class LoadCommand extends HalvernCommand {
  private static final int ROWS_PER_PROGRESS_STEP = 4096;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--site", required = true, paramLabel = "S", description = "The site.")
  private String site = "";

  @Option(
      names = "--zone",
      paramLabel = "Z",
      description = "The zone of times with no offset, such as America/Chicago (default: UTC).")
  private ZoneId zone = ZoneOffset.UTC;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The event files.")
  private List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    files.forEach(InputFiles::requireReadable);
    try (HalvernClient client = cluster.client()) {
      for (Path file : files) {
        HalvernClient.Loaded loaded = load(client, file);
        out()
            .printf(
                "%s: %s read, %s saved; site %s is at version %d%n",
                file,
                counted(loaded.events(), "row"),
                counted(loaded.stored(), "new event"),
                site,
                loaded.version());
      }
    }
    return Exit.DONE;
  }

  private HalvernClient.Loaded load(HalvernClient client, Path file) throws IOException {
    // A retry reads the input again, and a pipe would then yield only its rest.
    if (!Files.isRegularFile(file)) {
      Path copy = Files.createTempFile("halvern-load", ".tmp");
      try {
        try (var in = Files.newInputStream(file);
            var out = Files.newOutputStream(copy)) {
          in.transferTo(out);
        }
        return load(client, copy, file.toString());
      } finally {
        Files.delete(copy);
      }
    }
    return load(client, file, file.toString());
  }

  private HalvernClient.Loaded load(HalvernClient client, Path file, String name)
      throws IOException {
    var shownBytes = new AtomicLong();
    try (var progress = Progress.ofBytes(err(), "Loading", Files.size(file))) {
      return client.load(
          site,
          out -> send(file, name, out, bytes -> progress.add(bytes - shownBytes.getAndSet(bytes))));
    } catch (Refusal refusal) {
      String message = String.valueOf(refusal.getMessage());
      String outcome =
          refusal.kind() == Refusal.Kind.UNAVAILABLE
              ? "It may or may not have been saved; loading it again is safe."
              : "Nothing of this file was saved.";
      String named = message.startsWith(name) ? message : name + ": " + message;
      throw new Refusal(refusal.kind(), named + System.lineSeparator() + outcome);
    }
  }

  private void send(Path file, String name, OutputStream out, LongConsumer bytesRead)
      throws IOException {
    var in = new CountingInputStream(Files.newInputStream(file));
    try (var rows = new EventFileReader(in, name, zone)) {
      var stream = new EventStreamWriter(out);
      long count = 0;
      for (Event event = rows.next(); event != null; event = rows.next()) {
        stream.write(event);
        if (++count % ROWS_PER_PROGRESS_STEP == 0) {
          bytesRead.accept(in.getCount());
        }
      }
      bytesRead.accept(in.getCount());
      stream.finish();
    }
  }
}
