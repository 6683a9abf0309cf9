package org.halvern.gateway.codes;

import java.util.Optional;
import org.halvern.language.ParsedQuery;
import org.halvern.model.Snapshot;
import org.halvern.model.Vocabulary;
import org.halvern.node.Deadline;

/** The versions of the network's vocabulary, as queries need them. */
@FunctionalInterface
public interface Vocabularies {
  /**
   * The version that a snapshot names. It blocks while that is fetched.
   *
   * @throws org.halvern.model.Refusal if that version has no hierarchy, since {@code UNDER} would
   *     then quietly match the one code alone
   */
  Vocabulary hierarchy(long version, Deadline deadline);

  /** The same version for its concepts' codes, which need no hierarchy. */
  default Vocabulary concepts(long version, Deadline deadline) {
    return hierarchy(version, deadline);
  }

  /** Returns once no query on the snapshot would wait for its vocabulary, or refuses. */
  default void awaitFor(Snapshot snapshot, Deadline deadline) {}

  /** The vocabulary by which the query must be expanded, if any. */
  default Optional<Vocabulary> readBy(ParsedQuery query, Snapshot snapshot, Deadline deadline) {
    return query.usesVocabulary()
        ? Optional.of(hierarchy(snapshot.vocabularyVersion(), deadline))
        : Optional.empty();
  }
}
