package org.halvern.cli.cluster;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.halvern.language.LaggingSites;
import org.halvern.node.Problem;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;

/** What the reports of all nodes add up to: what works, what is wrong, and what to do. */
public record ClusterHealth(List<NodeReport> reports) {
  private static final int MOST_NAMES_LISTED = 8;
  private static final List<String> RETIRED =
      List.of(
          "retired, so new answers do not miss it. 'halvern retire-site' takes it out of cluster.yaml, or says what that waits for.");

  /** Whether every site can be written to and queried, though perhaps with nodes missing. */
  public boolean serves() {
    return groups().stream().allMatch(GroupHealth::serves);
  }

  /** Whether there are outages, and only an admin can end any of them. */
  boolean awaitsAdmin() {
    List<GroupHealth> failing = groups().stream().filter(group -> !group.serves()).toList();
    // One group's outage makes others fail too, so only groups that may be the cause are judged.
    Role suspect = isLedgerOut() ? Role.LEDGER : Role.SITE;
    List<GroupHealth> causes = failing.stream().filter(group -> group.role() == suspect).toList();
    return !failing.isEmpty()
        && (causes.isEmpty() ? failing : causes)
            .stream().allMatch(group -> group.awaitsAdmin() || isRestored(group));
  }

  /** Whether the ledger keeps this site waiting for {@code accept-loss}. */
  private boolean isRestored(GroupHealth group) {
    String site = group.members().getFirst().node().site();
    return site != null
        && reports.stream()
            .anyMatch(
                one -> one.said().path("missingSites").path(site).asText().equals("restored"));
  }

  /** Whether each group could spare a node, whatever the state of any other group. */
  public boolean isWhole() {
    return inNetwork().stream().allMatch(NodeReport::serving)
        && groups().stream().allMatch(group -> group.ownOutage().isEmpty());
  }

  /**
   * Whether one group could spare this node. One that serves may yet be cut off, or still warming
   * up. If none is ready the cause lies in another group, and stopping it costs nothing.
   */
  public boolean canSpare(NodeConfig node) {
    return isWhole()
        && (reports.stream().noneMatch(NodeReport::ready)
            || reports.stream()
                .allMatch(report -> report.ready() || report.node().name().equals(node.name())));
  }

  /**
   * For the reports of one group: why it could not do without this node, whatever state the node
   * itself is in. Empty if it could.
   */
  public Optional<String> whyNeeded(NodeConfig node) {
    if (reports.size() < node.role().fewestToSpareOne()) {
      return Optional.of("%s has too few nodes to work without it.".formatted(node.group()));
    }
    // If none is ready the cause lies in another group, and stopping this node costs nothing.
    boolean anyIsReady = reports.stream().anyMatch(NodeReport::ready);
    List<NodeReport> unfit =
        reports.stream()
            .filter(other -> !other.node().name().equals(node.name()))
            .filter(
                other ->
                    !other.serving()
                        || other.has(Problem.Cause.DISK)
                        || (anyIsReady && !other.ready()))
            .toList();
    return unfit.isEmpty()
        ? new GroupHealth(reports).ownOutage()
        : Optional.of(names(unfit) + " cannot stand in for it.");
  }

  /** Whether a write or a query would succeed at every node. */
  public boolean isWell() {
    return serves() && inNetwork().stream().allMatch(NodeReport::ready);
  }

  /** Sentences on what stops no request, but may surprise whoever reads an answer. */
  public List<String> notes() {
    Map<String, Long> latestTimes = new TreeMap<>();
    for (NodeReport report : inNetwork()) {
      report
          .latestEventTime()
          .ifPresent(time -> latestTimes.merge(report.node().requireSite(), time, Math::max));
    }
    List<String> notes = new ArrayList<>(LaggingSites.notes(latestTimes));
    List<String> apart =
        reports.stream().flatMap(NodeReport::sitesInOtherLetterCase).distinct().sorted().toList();
    if (!apart.isEmpty()) {
      notes.add(
          "Ten or more patient ids of %s %s are known at another site only in another letter case. Ids are case-sensitive, so those patients' events are not joined."
              .formatted(
                  apart.size() == 1 ? "site" : "each of the sites", String.join(", ", apart)));
    }
    List<String> earlier =
        inNetwork().stream().flatMap(NodeReport::sourcesToLoadAgain).distinct().sorted().toList();
    if (!earlier.isEmpty()) {
      notes.add(
          "An earlier release loaded these sources, so cohorts may be wrong until they are loaded again, as docs/upgrading.md says: %s. If one of release 0.3.0 or earlier has had its whole extract and all later deltas, say so with 'halvern load --finish-reload'."
              .formatted(String.join(", ", earlier)));
    }
    mixedReleases().ifPresent(notes::add);
    return notes;
  }

  private Optional<String> mixedReleases() {
    Map<String, List<NodeReport>> nodesByRelease = new TreeMap<>();
    for (NodeReport report : inNetwork()) {
      report
          .release()
          .ifPresent(
              release ->
                  nodesByRelease.computeIfAbsent(release, _ -> new ArrayList<>()).add(report));
    }
    if (nodesByRelease.size() < 2) {
      return Optional.empty();
    }
    List<String> releases = new ArrayList<>();
    nodesByRelease.forEach((release, nodes) -> releases.add(release + " on " + names(nodes)));
    return Optional.of(
        "Releases are mixed: %s. Upgrade the sites first, then the gateways, and the ledger last."
            .formatted(String.join("; ", releases)));
  }

  boolean refusesToken() {
    return reports.stream().anyMatch(report -> report.state().equals(NodeReport.UNKNOWN));
  }

  /** Sentences for the operator, with the effects on users first. Empty when all is well. */
  public List<String> problems() {
    if (reports.stream()
        .allMatch(
            report -> report.state().equals(NodeReport.STOPPED) && report.refusal().isEmpty())) {
      return List.of("The cluster is stopped. Start it with 'halvern up'.");
    }
    if (refusesToken()) {
      return List.of("Nodes refuse this token. Use one that may read their status.");
    }
    List<String> problems = new ArrayList<>();
    boolean ledgerIsOut = isLedgerOut();
    for (GroupHealth group : groups()) {
      boolean explained = ledgerIsOut && group.role() != Role.LEDGER;
      (explained ? group.ownOutage() : group.outage()).ifPresent(problems::add);
    }
    groups().forEach(group -> group.differingHospitalFiles().ifPresent(problems::add));
    Map<String, List<NodeReport>> nodesByProblem = new LinkedHashMap<>();
    Set<String> retired = retiredSites();
    for (NodeReport report : reports) {
      for (String problem : retired.contains(report.node().site()) ? RETIRED : problemsOf(report)) {
        nodesByProblem.computeIfAbsent(problem, _ -> new ArrayList<>()).add(report);
      }
    }
    nodesByProblem.forEach((problem, nodes) -> problems.add(names(nodes) + ": " + problem));
    return problems;
  }

  private boolean isLedgerOut() {
    return groups().stream()
        .anyMatch(group -> group.role() == Role.LEDGER && group.outage().isPresent());
  }

  /** A retired site stays in cluster.yaml until {@code retire-site} has succeeded. */
  private List<NodeReport> inNetwork() {
    Set<String> retired = retiredSites();
    return reports.stream().filter(report -> !retired.contains(report.node().site())).toList();
  }

  private Set<String> retiredSites() {
    return reports.stream().flatMap(NodeReport::retiredSites).collect(toCollection(HashSet::new));
  }

  private List<GroupHealth> groups() {
    return inNetwork().stream()
        .collect(groupingBy(report -> report.node().group(), LinkedHashMap::new, toList()))
        .values()
        .stream()
        .map(GroupHealth::new)
        .toList();
  }

  private static List<String> problemsOf(NodeReport report) {
    if (report.serving() || !report.problems().isEmpty()) {
      return report.problems().stream().map(Problem::text).toList();
    }
    return List.of(
        switch (report.state()) {
          case NodeReport.STOPPED ->
              "not running. The end of logs/NODE.log may say why; 'halvern up' starts it.";
          case NodeReport.UNRESPONSIVE ->
              "running but not answering: just started, paused or overloaded. If this lasts, use"
                  + " 'halvern down --node NODE', then 'halvern up'.";
          case String state
              when state.equals(NodeReport.UNREACHABLE) && report.node().host().outbound() ->
              "no answer from the outbound host %1$s. Run 'halvern status' there, which says if it cannot connect to the hub, and 'halvern up --host %1$s' if it is stopped."
                  .formatted(report.node().host().name());
          case NodeReport.UNREACHABLE ->
              "no answer from host %1$s (%2$s). Check the machine and the network, and run 'halvern up --host %1$s' there."
                  .formatted(report.node().host().name(), report.node().host().address());
          case "failed" -> "failed. See logs/NODE.log, then restart it.";
          default -> report.state() + ". It will serve by itself; see logs/NODE.log if this lasts.";
        });
  }

  private static String names(List<NodeReport> nodes) {
    String listed =
        nodes.stream().limit(MOST_NAMES_LISTED).map(r -> r.node().name()).collect(joining(", "));
    int others = nodes.size() - MOST_NAMES_LISTED;
    return others > 0 ? listed + " and " + others + " more" : listed;
  }
}
