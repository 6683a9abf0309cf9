package org.halvern.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.halvern.language.ParsedQuery;
import org.halvern.model.Snapshot;

/**
 * The fields {@code newSince} and {@code coverage} of a request.
 *
 * @param newSince the id of the snapshot whose members are left out
 */
record TimeOptions(Optional<String> newSince, boolean coverage) {
  /** As the audit trail names them. */
  List<String> names() {
    List<String> names = new ArrayList<>();
    newSince.ifPresent(_ -> names.add("newSince"));
    if (coverage) {
      names.add("coverage");
    }
    return names;
  }

  /** How many counts they add to an answer. */
  int rows(ParsedQuery query, Snapshot snapshot) {
    return (newSince.isPresent() ? 2 : 0)
        + (coverage ? Coverage.codesOf(query).size() * snapshot.sites().size() : 0);
  }

  /** What they add to the reading. */
  String reading() {
    return newSince
        .map(
            "\nOnly those count who were no members on snapshot %s, by its own date and vocabulary."
                ::formatted)
        .orElse("");
  }
}
