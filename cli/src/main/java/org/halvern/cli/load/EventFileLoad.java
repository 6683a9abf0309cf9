package org.halvern.cli.load;

import static org.halvern.cli.common.HalvernCommand.counted;
import static org.halvern.cli.common.HalvernCommand.printable;

import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.halvern.cli.common.ProgressDisplay;
import org.halvern.client.HalvernClient;
import org.halvern.client.HalvernClient.BodyWriter;
import org.halvern.client.SiteSource;
import org.halvern.formats.EventFileReader;
import org.halvern.formats.EventStreamWriter;
import org.halvern.formats.Notation;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.formats.source.LoadReport;
import org.halvern.model.Details;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterDirectory;

/**
 * Saves event files at a site, together whole or not at all.
 *
 * @param gateways is asked only about the files' patient ids
 */
record EventFileLoad(
    HalvernClient client,
    HalvernClient gateways,
    ClusterDirectory directory,
    String site,
    SourceOptions options,
    Notation notation,
    PrintWriter out,
    PrintWriter err) {

  private static final int NAME_HEX_DIGITS = 12;

  /** A file that can be read again, and what the user calls it. */
  private record NamedFile(Path path, String name) {}

  /** Unless the user has named a source, there is one file. */
  void run(List<Path> files) throws IOException {
    client.requireSite(site);
    try (Closer copies = Closer.create()) {
      List<NamedFile> readable = new ArrayList<>();
      for (Path file : files) {
        readable.add(new NamedFile(rereadable(file, copies), file.toString()));
      }
      String named = options.source();
      String source = named == null ? nameOf(readable.getFirst().path) : named;
      String names = files.stream().map(Path::toString).collect(Collectors.joining(", "));
      Set<String> remarks = new LinkedHashSet<>();
      var remembered =
          new RememberedIds(directory.sourcesDir(), new SiteSource(client, site, source), err);
      PatientIds ids = named == null ? PatientIds.UNSAID : options.idsOf(remembered);
      Renaming renaming =
          named == null
              ? Renaming.none()
              : Renaming.of(List.of(remembered.source()), options.insteadOf(), ids);
      LoadReport report = save(readable, names, source, ids, renaming, remarks);
      remembered.remember(ids);
      remarks.forEach(remark -> err.println(printable(remark)));
      var stops = new StopList();
      stops.add(report.stops());
      stops.printOverridden(out);
      report(names, report);
      if (named == null && report.stored() > 0) {
        out.printf(
            "  To take it back: halvern unload --dir %s --site %s --source %s%n",
            directory.root(), site, source);
        out.println("  If it corrected another source, load that one with --replace afterwards.");
      }
    }
  }

  /** A retry reads the input again, and a pipe would then yield only its rest. */
  private static Path rereadable(Path file, Closer copies) throws IOException {
    if (Files.isRegularFile(file)) {
      return file;
    }
    Path copy = Files.createTempFile("halvern-load", ".tmp");
    copies.register(() -> Files.delete(copy));
    MoreFiles.asByteSource(file).copyTo(MoreFiles.asByteSink(copy));
    return copy;
  }

  /**
   * Made from the content, so that a retry gets the same name and the file's name is not stored.
   */
  private static String nameOf(Path file) throws IOException {
    String hash = MoreFiles.asByteSource(file).hash(Hashing.murmur3_128()).toString();
    return "file-" + hash.substring(0, NAME_HEX_DIGITS);
  }

  private LoadReport save(
      List<NamedFile> files,
      String names,
      String source,
      PatientIds ids,
      Renaming renaming,
      Set<String> remarks)
      throws IOException {
    long size = 0;
    for (NamedFile file : files) {
      size += Files.size(file.path);
    }
    var shown = new AtomicLong();
    try (var progress = ProgressDisplay.ofBytes(err, "Loading", size)) {
      BodyWriter body =
          stream -> {
            progress.add(-shown.getAndSet(0)); // A retry starts again.
            remarks.clear();
            try (var checks = new EventFileChecks(gateways, site, ids, renaming, remarks)) {
              send(
                  files,
                  source,
                  stream,
                  bytes -> {
                    shown.addAndGet(bytes);
                    progress.add(bytes);
                  },
                  checks);
            }
          };
      var named = new SiteSource(client, site, source, options.eventIds());
      if (options.source() != null) {
        if (renaming.isPossible()) {
          // The order goes first, and has the stops.
          body.writeTo(OutputStream.nullOutputStream());
        }
        LoadOrder order = options.orderForEventFiles(ids).withStops(renaming.stops());
        // Only the first reply has the stops, and a load that is held gets that before it counts.
        return order.confirmed() ? named.load(order, body, () -> {}) : named.load(order, body);
      }
      HalvernClient.Loaded added = named.add(body);
      return LoadReport.ofAdded(added.version(), added.events(), added.stored());
    } catch (Refusal refusal) {
      String message = String.valueOf(refusal.getMessage());
      String outcome =
          refusal.kind() == Refusal.Kind.UNAVAILABLE
              ? "It may or may not have been saved; loading it again is safe."
              : "Nothing of %s was saved."
                  .formatted(files.size() == 1 ? "this file" : "these files");
      boolean namesFile = files.stream().anyMatch(file -> message.startsWith(file.name));
      String named = namesFile ? message : names + ": " + message;
      throw new Refusal(refusal.code(), named + System.lineSeparator() + outcome);
    }
  }

  private void send(
      List<NamedFile> files,
      String source,
      OutputStream body,
      LongConsumer bytesRead,
      EventFileChecks checks)
      throws IOException {
    var stream = new EventStreamWriter(body);
    Details onlySource = Details.NONE.withSource(source);
    for (NamedFile file : files) {
      try (var rows =
          new EventFileReader(
              reporting(Files.newInputStream(file.path), bytesRead), file.name, notation)) {
        rows.transferTo(
            event -> {
              checks.note(event);
              Details details = event.details();
              stream.write(event.with(details.isNone() ? onlySource : details.withSource(source)));
            },
            stream);
        checks.endFile(file.name, rows);
      }
    }
    checks.finish();
    stream.finish();
  }

  private static InputStream reporting(InputStream input, LongConsumer bytesRead) {
    return new FilterInputStream(input) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        int read = super.read(bytes, offset, length);
        bytesRead.accept(Math.max(0, read));
        return read;
      }
    };
  }

  private void report(String names, LoadReport report) throws IOException {
    out.printf(
        "%s: %s read, %s saved%s; site %s is at version %d%n",
        names,
        counted(report.events(), "row"),
        counted(report.stored(), "new event"),
        options.isOneVersion() ? ", " + counted(report.removed(), "event") + " removed" : "",
        site,
        report.version());
    long skipped = report.events() - report.stored() - report.outranked();
    if (skipped > 0) {
      out.printf(
          "  %s skipped: the site has that event already, or a higher revision%n",
          counted(skipped, "row"));
    }
    LoadRemarks.print(report, out);
  }
}
