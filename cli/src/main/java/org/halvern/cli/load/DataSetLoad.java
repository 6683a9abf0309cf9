package org.halvern.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.halvern.cli.common.NetworkVocabulary;
import org.halvern.client.HalvernClient;
import org.halvern.client.SiteSource;
import org.halvern.client.WithdrawalsClient;
import org.halvern.formats.DataSet;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventStream;
import org.halvern.formats.Notation;
import org.halvern.formats.Pipeline;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.KnownCorrections;
import org.halvern.formats.dataset.Terms;
import org.halvern.formats.kept.MapFile;
import org.halvern.formats.kept.RowSample;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.jspecify.annotations.Nullable;

/**
 * Loads a data set: reads all of it before any site has its whole share, so that a bad row saves
 * nothing, and then saves each site's share whole.
 */
record DataSetLoad(
    HalvernClient client,
    Path keptFolder,
    List<String> sites,
    boolean deal,
    int seed,
    SourceOptions options,
    PrintWriter out,
    PrintWriter err) {

  /** Each keeps tables of the words and tags that it has seen. This leaves room for the rest. */
  private static final long HEAP_PER_WRITER = 36 << 20;

  /** A site whose last replica has just restarted has not learnt of that yet. */
  private static final Duration TIME_TO_SWITCH = Duration.ofSeconds(8);

  void run(DataSet data, Notation notation, @Nullable Path visitFile) throws IOException {
    String source = options.sourceOf(data);
    String replaced = options.insteadOf();
    // Asking each site finds a wrong name or token before the long read.
    SiteSource.State first =
        deal
            ? Deals.statesAt(client, sites, source).firstEntry().getValue()
            : new SiteSource(client, sites.getFirst(), source).state();
    requireTodaysRules(source);
    var remembered =
        new RememberedIds(keptFolder, new SiteSource(client, sites.getFirst(), source), err);
    PatientIds said = deal ? PatientIds.NETWORK : options.idsOf(remembered);
    Map<String, String> replacedNotes =
        replaced == null
            ? Map.of()
            : KeptSource.notesOf(
                pathOf(replaced), new SiteSource(client, sites.getFirst(), replaced), err);
    RowSample replacedRows =
        replaced != null
                && SourceOptions.kindOf(data) == LoadOrder.Kind.RESOURCES
                && data.format().equals(replacedNotes.get(KeptSource.FORMAT))
            ? KeptSource.sampleOf(
                pathOf(replaced), new SiteSource(client, sites.getFirst(), replaced), err)
            : new RowSample();
    try (var kept = new KeptSource(pathOf(source), err);
        Closer closer = Closer.create()) {
      List<SiteShare> shares = new ArrayList<>();
      for (String site : sites) {
        shares.add(
            closer.register(
                new SiteShare(
                    new SiteSource(client, site, source),
                    SourceOptions.kindOf(data),
                    Strings.nullToEmpty(replaced),
                    kept)));
      }
      // Another load may have changed it while this one waited for the folder.
      SiteSource.State now = shares.getFirst().before();
      PatientIds choice = deal || options.saysIds() || now.ids() == first.ids() ? said : now.ids();
      kept.noteIds(choice, sites.getFirst());
      var renaming = Renaming.of(shares.stream().map(SiteShare::source).toList(), replaced, choice);
      PatientIdCheck ids = closer.register(new PatientIdCheck(client, sites, choice, renaming));
      List<String> afterDeal = stopsAfterDeal(data, shares.getFirst().source());
      Function<Intake, LoadOrder> order =
          read -> orderFor(data, read, choice, kept).withStops(afterDeal);
      Intake intake;
      try {
        Predicate<String> isErased =
            SourceOptions.kindOf(data) == LoadOrder.Kind.RESOURCES
                ? kept.purge(new WithdrawalsClient(client).erasedAt(sites.getFirst()))
                : Terms.NOBODY;
        RowStore rows =
            kept.begin(shares, options.mode(), data.format(), seed, filesOf(data, visitFile));
        if (replaced != null || shares.stream().allMatch(SiteShare::wasUnloaded)) {
          rows.takePlaceOf(replacedNotes, replacedRows);
        }
        if (replaced != null && (replacedNotes.isEmpty() || !MapFile.in(replacedNotes).isEmpty())) {
          kept.noteReplaced(shares.getFirst().source().sibling(replaced).state(), replacedNotes);
        }
        intake = read(data, notation, visitFile, shares, ids, rows, isErased, order);
        kept.propose(intake.declared().tables());
      } catch (Refusal refusal) {
        throw JointSave.adding(refusal, JointSave.NOTHING_SAVED);
      }
      List<LoadReport> loaded = save(order.apply(intake), shares, ids, kept);
      if (!deal) {
        remembered.remember(choice);
      }
      var report = new DataSetReport(intake, out);
      report.printRows(data);
      report.printSites(sites, seed, source, loaded);
    }
    for (String site : replaced == null ? List.<String>of() : sites) {
      KeptSource.forget(keptFolder, new SiteSource(client, site, requireNonNull(replaced)), err);
    }
  }

  /** The sites refuse such a load themselves, but only once all of it is read. */
  private void requireTodaysRules(String source) {
    Deadline deadline = Deadline.after(TIME_TO_SWITCH);
    for (String site : sites) {
      while (!new SiteSource(client, site, source).hasTodaysRules()) {
        if (deadline.passed()) {
          throw JointSave.adding(
              new Refusal(
                  Refusal.Kind.BAD_INPUT,
                  ("site %s takes a data set from this command only once each of its replicas runs this"
                          + " release. Finish its upgrade, and load again")
                      .formatted(site)),
              JointSave.NOTHING_SAVED);
        }
        Uninterruptibles.sleepUninterruptibly(TIME_TO_SWITCH.dividedBy(50));
      }
    }
  }

  private List<String> stopsAfterDeal(DataSet data, SiteSource own) {
    return Stream.concat(Stream.of(own), Stream.ofNullable(options.insteadOf()).map(own::sibling))
        .filter(_ -> !deal)
        .flatMap(old -> Deals.stopsAfterUnload(old, SourceOptions.kindOf(data)).stream())
        .toList();
  }

  private List<LoadReport> save(
      LoadOrder order, List<SiteShare> shares, PatientIdCheck ids, KeptSource kept)
      throws IOException {
    Runnable lastCheck =
        () -> {
          if (shares.size() == 1) {
            ids.askAgain();
          }
          // Rows are joined by the corrections of release 0.1, and dealt to those of any release.
          // Without --yes, a site stops at a correction of a dealt source.
          if (order.insteadOf().equals(SourceNames.LEGACY)
              || (shares.size() > 1 && order.confirmed())) {
            shares.forEach(SiteShare::requireSameCorrections);
          }
        };
    var save = new JointSave(shares, ids::stops, out, err);
    try {
      List<LoadReport> loaded = save.save(order, lastCheck);
      kept.confirm();
      return loaded;
    } finally {
      if (save.mayHaveCounted()) {
        kept.mayCount();
      }
    }
  }

  private static Set<MapFile> filesOf(DataSet data, @Nullable Path visitFile) {
    Set<MapFile> given = EnumSet.noneOf(MapFile.class);
    if (visitFile != null) {
      given.add(MapFile.VISITS);
    }
    if (data.hasSystems()) {
      given.add(MapFile.SYSTEMS);
    }
    return given;
  }

  private Path pathOf(String source) {
    return KeptSource.pathOf(keptFolder, deal ? null : sites.getFirst(), source);
  }

  private Intake read(
      DataSet data,
      Notation notation,
      @Nullable Path visitFile,
      List<SiteShare> shares,
      PatientIdCheck ids,
      RowStore rows,
      Predicate<String> isErased,
      Function<Intake, LoadOrder> order)
      throws IOException {
    List<List<EventSink>> sinks = new ArrayList<>();
    long mostWriters = Runtime.getRuntime().maxMemory() / HEAP_PER_WRITER;
    int threads = Math.min(Pipeline.WORKERS, 1 + EventStream.MAX_MORE_WRITERS);
    while (sinks.size() < Math.clamp(mostWriters / shares.size(), 1, threads)) {
      sinks.add(ids.noting(SiteShare.sinksOf(shares, sinks.isEmpty())));
    }
    try (var progress = new ReadingProgress(err)) {
      Terms terms =
          options.terms(
              seed,
              new KnownCorrections(shares.stream().map(SiteShare::corrections).toList()),
              isErased,
              mergedRecordsAt(shares, data));
      var intake = new Intake(sinks, terms, rows, progress);
      intake.visitMap().fallBackOn(() -> NetworkVocabulary.newest(client));
      if (visitFile != null) {
        intake.visitMap().read(visitFile, notation);
      }
      if (shares.size() <= JointSave.SITES_AT_ONCE) {
        intake.whenRead(() -> shares.forEach(share -> share.startLoad(order.apply(intake))));
      }
      data.read(notation, intake);
      ids.noteMergedAway(intake.declared());
      ids.ask();
      for (SiteShare share : shares) {
        share.finish();
      }
      return intake;
    }
  }

  /** Every site must hear that such a record is parted, though only one is dealt its events. */
  private static Set<String> mergedRecordsAt(List<SiteShare> shares, DataSet data) {
    return SourceOptions.kindOf(data) != LoadOrder.Kind.RESOURCES
        ? Set.of()
        : shares.stream()
            .flatMap(share -> share.source().mergedRecordsAtSite().stream())
            .collect(Collectors.toSet());
  }

  private LoadOrder orderFor(DataSet data, Intake intake, PatientIds choice, KeptSource kept) {
    LoadOrder order = options.orderFor(data, intake.declared(), choice).withStops(kept.stops());
    return deal ? order.with(PatientIds.NETWORK) : order;
  }
}
