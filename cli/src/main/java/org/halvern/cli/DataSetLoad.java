package org.halvern.cli;

import static org.halvern.cli.HalvernCommand.counted;

import com.google.common.io.Closer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import org.halvern.client.HalvernClient;
import org.halvern.formats.DataSet;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.dataset.Tally;
import org.halvern.model.Refusal;

/**
 * Loads a data set: reads all of it before anything is sent, so that a bad row saves nothing, and
 * then saves each site's share whole.
 */
record DataSetLoad(
    HalvernClient client, List<String> sites, int seed, PrintWriter out, PrintWriter err) {
  private static final int SITES_AT_ONCE = 4;

  void run(DataSet data, Notation notation) throws IOException {
    sites.forEach(client::requireSite); // Before the long read.
    try (Closer closer = Closer.create()) {
      List<Spool> spools = new ArrayList<>();
      while (spools.size() < sites.size()) {
        spools.add(closer.register(new Spool()));
      }
      Intake intake;
      try (var progress = Progress.of(err, "Reading rows", Progress.UNKNOWN)) {
        intake = new Intake(spools, seed, () -> progress.add(1));
        data.read(notation, intake);
      } catch (Refusal refusal) {
        throw new Refusal(
            refusal.kind(),
            refusal.getMessage() + System.lineSeparator() + "Nothing of this data set was saved.");
      }
      List<HalvernClient.Loaded> loaded = save(spools);
      reportRows(data, intake);
      reportSites(loaded, intake);
    }
  }

  private List<HalvernClient.Loaded> save(List<Spool> spools) throws IOException {
    List<CompletableFuture<HalvernClient.Loaded>> loads = new ArrayList<>();
    try (var progress = Progress.of(err, "Saving sites", sites.size());
        ExecutorService senders = Executors.newFixedThreadPool(SITES_AT_ONCE)) {
      for (int number = 0; number < sites.size(); number++) {
        String site = sites.get(number);
        Spool spool = spools.get(number);
        spool.finish();
        loads.add(
            CompletableFuture.supplyAsync(() -> client.load(site, spool::copyTo), senders)
                .whenComplete((_, _) -> progress.add(1)));
      }
    }
    try {
      return loads.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof Refusal refusal)) {
        throw e;
      }
      List<String> failed =
          sites.stream()
              .filter(site -> loads.get(sites.indexOf(site)).isCompletedExceptionally())
              .toList();
      throw new Refusal(
          refusal.kind(),
          "%s%nNot acknowledged by: %s. Any other site has saved its share; running the same command again is safe."
              .formatted(refusal.getMessage(), String.join(", ", failed)));
    }
  }

  private void reportRows(DataSet data, Intake intake) throws IOException {
    Map<Path, Tally> tallies = intake.tallies();
    int width =
        Math.max(
            data.format().length(),
            tallies.keySet().stream().mapToInt(file -> name(file).length()).max().orElse(0));
    String columns = "%-" + width + "s %13s %13s %13s %13s%n";
    String counts = columns.replace("%13s", "%,13d");
    out.printf(columns, data.format(), "rows read", "saved", "skipped", "events");
    tallies.forEach(
        (file, tally) -> {
          out.printf(
              Locale.ROOT,
              counts,
              name(file),
              tally.read(),
              tally.saved(),
              tally.read() - tally.saved(),
              tally.events());
          tally.skipped().forEach((reason, rows) -> reportReason("skipped", reason, rows));
          tally.notes().forEach((remark, rows) -> reportReason("saved", remark, rows));
        });
    long read = sum(intake, Tally::read);
    long saved = sum(intake, Tally::saved);
    out.printf(Locale.ROOT, counts, "total", read, saved, read - saved, sum(intake, Tally::events));
    List<String> unread =
        data.files().stream().filter(file -> !intake.hasRead(file)).map(DataSetLoad::name).toList();
    if (!unread.isEmpty()) {
      out.println(
          "Not read, as no events are taken from files of these names: "
              + String.join(", ", unread));
    }
  }

  private void reportReason(String outcome, String reason, Tally.Rows rows) {
    out.printf(
        "  %s %s, first on line %d: %s%n",
        counted(rows.count(), "row"), outcome, rows.firstLine(), reason);
  }

  private void reportSites(List<HalvernClient.Loaded> loaded, Intake intake) {
    if (sites.size() > 1) {
      out.printf(
          "Dealt %s by care site or organization, and %s by hash (seed %d).%n",
          counted(sum(intake, Tally::saved) - intake.rowsDealtByHash(), "row"),
          counted(intake.rowsDealtByHash(), "row"),
          seed);
    }
    for (int number = 0; number < sites.size(); number++) {
      HalvernClient.Loaded share = loaded.get(number);
      out.printf(
          "Site %s is at version %d: %s, %s.%n",
          sites.get(number),
          share.version(),
          counted(share.stored(), "new event"),
          counted(share.events() - share.stored(), "repeat"));
    }
  }

  private static long sum(Intake intake, ToLongFunction<Tally> count) {
    return intake.tallies().values().stream().mapToLong(count).sum();
  }

  private static String name(Path file) {
    return HalvernCommand.printable(String.valueOf(file.getFileName()));
  }
}
