package org.halvern.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.client.SiteSource;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.formats.source.SourceNames;
import org.jspecify.annotations.Nullable;

/**
 * Whether a load may give patients other names than its site had for them, and which withdrawals
 * would then miss them. {@link PatientIdCheck} puts the question to a gateway.
 */
final class Renaming {
  private final String query;
  private final Set<String> lines = new LinkedHashSet<>();

  private Renaming(String query) {
    this.query = query;
  }

  static Renaming none() {
    return new Renaming("");
  }

  static Renaming of(SiteSource loaded, @Nullable String insteadOf, PatientIds choice) {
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
    return isPossible
        ? new Renaming("?newIds=%s&renamesAll=%b".formatted(isLocal ? "local" : "network", isSure))
        : none();
  }

  private static boolean hadOtherIds(SiteSource source, boolean isLocal) {
    if (source.name().equals(SourceNames.LEGACY) || SourceNames.isOfUnnamedFile(source.name())) {
      return isLocal;
    }
    SiteSource.State state = source.state();
    return state.generation() > 0 && isLocal != (state.ids() == PatientIds.LOCAL);
  }

  boolean isPossible() {
    return !query.isEmpty();
  }

  /** What to add to the question's URL. */
  String query() {
    return query;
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
            "the site has had patients under other --ids, and withdrawn ones would return under their"
                + " new names. Have an admin settle these with 'halvern withdraw', and load again; or"
                + " give --yes if they are other people:"
                + indent
                + String.join(indent, lines));
  }
}
