package org.halvern.cli.query;

import java.util.List;
import org.halvern.client.QueryRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option {@code --sites}. */
final class SitesOption {
  @Option(
      names = "--sites",
      paramLabel = "SITE",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Reads only these sites' events. Needs the role sites.")
  private @Nullable List<String> sites;

  QueryRequest applyTo(QueryRequest request) {
    return sites == null ? request : request.atSites(sites);
  }

  /** The request at each chosen site alone, or as it is if none were chosen. */
  List<QueryRequest> oneByOne(QueryRequest request) {
    return sites == null
        ? List.of(request)
        : sites.stream().map(site -> request.atSites(List.of(site))).toList();
  }

  boolean includes(String site) {
    return sites == null || sites.contains(site);
  }
}
