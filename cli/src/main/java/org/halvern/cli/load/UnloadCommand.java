package org.halvern.cli.load;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.client.HalvernClient;
import org.halvern.client.HeldLoad;
import org.halvern.client.SiteSource;
import org.halvern.client.SiteSource.State;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Refusal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "unload",
    description = {
      "Retracts all that a site has from one source, in one version.",
      "Older snapshots keep the events until they expire. The site then erases them."
    })
public final class UnloadCommand extends HalvernCommand {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--site", paramLabel = "S", description = "The site.")
  private String site = "";

  @Option(
      names = "--deal",
      description = "In place of --site: unloads a dealt source from all sites at once.")
  private boolean deal;

  @Option(
      names = "--source",
      required = true,
      paramLabel = "NAME",
      description = "The source, as its load named or printed it.")
  private String source = "";

  @Option(
      names = "--yes",
      description = "Unloads in spite of the stops that the command has printed.")
  private boolean confirmed;

  @Override
  public Integer call() throws IOException {
    if (deal != site.isEmpty()) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "give either --site S, or --deal to use all sites");
    }
    try (HalvernClient client = cluster.client()) {
      if (deal) {
        unloadShares(client);
      } else {
        var atSite = new SiteSource(client, site, source);
        requireConsent(client, List.of(atSite), List.of(atSite));
        finish(atSite, atSite.unload());
      }
      out()
          .println(
              "Older snapshots hold them until they expire, in 7 days or by 'halvern snapshots expire'; the site then erases them. Backups made before that keep them.");
      printPins(client);
    }
    return ExitCode.DONE;
  }

  /**
   * @param asked also those at sites that have no share, which they may have lost
   */
  private void requireConsent(
      HalvernClient client, List<SiteSource> going, Collection<SiteSource> asked)
      throws IOException {
    var stops = new StopList();
    for (SiteSource atSite : asked) {
      stops.add(KeptSource.stopsAtUnload(cluster.directory().sourcesDir(), atSite, err()));
    }
    for (SiteSource atSite : source.equals(SourceNames.LEGACY) ? going : List.<SiteSource>of()) {
      stops.add(LegacyListing.stopsAt(client, atSite.site()));
    }
    if (!stops.isEmpty() && !confirmed) {
      throw stops.refusal();
    }
    stops.printOverridden(out());
  }

  private void unloadShares(HalvernClient client) throws IOException {
    List<String> sites = cluster.config().sites().stream().sorted().toList();
    Map<SiteSource, State> states = Deals.statesAt(client, sites, source);
    // Sources are named after their format, so a site's own data may have a dealt one's name.
    Predicate<State> isDealt =
        state -> sites.size() == 1 ? state.generation() > 0 : state.isShare();
    List<SiteSource> shares = List.copyOf(Maps.filterValues(states, isDealt::test).keySet());
    if (shares.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "no site has a dealt source \"%s\". For a site's own, give --site".formatted(source));
    }
    requireConsent(client, shares, states.keySet());
    Map<SiteSource, HeldLoad> held = new ConcurrentHashMap<>();
    Map<SiteSource, LoadReport> saved = new HashMap<>();
    try {
      JointSave.atEach(
          shares, JointSave.CALLS_AT_ONCE, _ -> {}, share -> held.put(share, share.holdUnload()));
      states.forEach(UnloadCommand::requireUnchanged);
      Deals.pledge(held.values());
      held.forEach((share, load) -> saved.put(share, load.adopt()));
    } catch (Refusal refusal) {
      held.values().forEach(HeldLoad::drop);
      throw JointSave.adding(refusal, JointSave.ALL_OR_NONE);
    }
    for (SiteSource share : shares) {
      LoadReport report = requireNonNull(saved.get(share));
      finish(
          share, new SiteSource.Unloaded(report.version(), report.removed(), report.comparison()));
    }
    states.forEach(
        (own, state) -> {
          if (state.holdsRows() && !isDealt.test(state)) {
            out().printf("Site %s keeps its own source of that name.%n", own.site());
          }
        });
  }

  /** A load in between may have given a share to a site that had none. */
  private static void requireUnchanged(SiteSource atSite, State before) {
    if (atSite.state().generation() != before.generation()) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "the source was loaded or unloaded meanwhile");
    }
  }

  private void finish(SiteSource atSite, SiteSource.Unloaded unloaded) throws IOException {
    KeptSource.forget(cluster.directory().sourcesDir(), atSite, err());
    out()
        .printf(
            "Removed %s of the source %s; site %s is at version %d.%n",
            counted(unloaded.removed(), "event"), source, atSite.site(), unloaded.version());
    unloaded.remarks().forEach(remark -> out().println(printable(remark)));
  }

  /**
   * A site keeps all its versions from the oldest pinned one on, so every pin stands in the way.
   */
  private void printPins(HalvernClient client) {
    try {
      JsonNode ledger = client.callLedger("GET", "/v1/admin/ledger", null);
      for (JsonNode held : ledger.path("recorded")) {
        out()
            .printf(
                "The records of snapshot %s keep them until they end or are dropped.%n",
                held.path("snapshot").asText());
      }
      for (JsonNode pin : ledger.path("pins")) {
        out()
            .printf(
                "The pin on snapshot %s keeps them until it is released. %s%n",
                pin.path("snapshot").asText(), printable(pin.path("note").asText()));
      }
    } catch (Refusal refusal) {
      out()
          .printf(
              "A pinned snapshot keeps them too. An admin sees the pins with 'halvern snapshots show' (%s).%n",
              refusal.getMessage());
    }
  }
}
