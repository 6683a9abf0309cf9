package org.halvern.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.client.SiteSource;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.formats.source.SourceNames;
import org.jspecify.annotations.Nullable;

/**
 * Whether a load may give patients other names than a site had for them, and which withdrawals
 * would then miss them. {@link PatientIdCheck} puts the question to a gateway.
 */
final class Renaming {
  /** For the sites at which it may, what to add to the question's URL. */
  private final Map<String, String> queryBySite;

  private final Set<String> lines = new LinkedHashSet<>();

  private Renaming(Map<String, String> queryBySite) {
    this.queryBySite = queryBySite;
  }

  static Renaming none() {
    return new Renaming(Map.of());
  }

  /**
   * @param shares the source at each site that the load goes to
   */
  static Renaming of(List<SiteSource> shares, @Nullable String insteadOf, PatientIds choice) {
    Map<String, String> queries = new HashMap<>();
    for (SiteSource share : shares) {
      queryAt(share, insteadOf, choice, /* isDealt= */ shares.size() > 1)
          .ifPresent(query -> queries.put(share.site(), query));
    }
    return new Renaming(queries);
  }

  private static Optional<String> queryAt(
      SiteSource loaded, @Nullable String insteadOf, PatientIds choice, boolean isDealt) {
    boolean isLocal = choice == PatientIds.LOCAL;
    boolean isSure =
        Stream.concat(Stream.of(loaded.name()), Stream.ofNullable(insteadOf))
            .anyMatch(name -> hadOtherIds(loaded.sibling(name), isLocal));
    // A new source may be an earlier one under another name.
    boolean isPossible =
        isSure
            || (!loaded.state().holdsRows()
                && loaded.namesAtSite().stream()
                    .anyMatch(name -> hadOtherIds(loaded.sibling(name), isLocal)));
    return Optional.of("?newIds=%s&renamesAll=%b".formatted(isLocal ? "local" : "network", isSure))
        // After a change a site watches its own loads, but of a deal it sees only its share.
        .filter(_ -> isPossible || (isDealt && loaded.hasChangedIds()));
  }

  private static boolean hadOtherIds(SiteSource source, boolean isLocal) {
    if (source.name().equals(SourceNames.LEGACY) || SourceNames.isOfUnnamedFile(source.name())) {
      return isLocal;
    }
    SiteSource.State state = source.state();
    return state.generation() > 0 && isLocal != (state.ids() == PatientIds.LOCAL);
  }

  boolean isPossible() {
    return !queryBySite.isEmpty();
  }

  /** What to add to the URL of the question about that site; empty if it renames nobody. */
  String queryFor(String site) {
    return queryBySite.getOrDefault(site, "");
  }

  synchronized void note(JsonNode answer) {
    answer.path("toHide").forEach(name -> lines.add("withdraw " + name.asText()));
    answer.path("toErase").forEach(name -> lines.add("erase " + name.asText()));
    if (answer.path("showsHidden").asBoolean() && answer.path("toHide").isEmpty()) {
      lines.add("some are hidden, and are named only to a load with an admin's token");
    }
  }

  synchronized List<String> stops() {
    String indent = System.lineSeparator() + "  ";
    return lines.isEmpty()
        ? List.of()
        : List.of(
            "a site has had patients under other --ids, and withdrawn ones would return under their"
                + " new names. Have an admin settle these with 'halvern withdraw', and load again; or"
                + " give --yes if they are other people:"
                + indent
                + String.join(indent, lines));
  }
}
