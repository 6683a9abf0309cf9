package org.halvern.gateway.codes;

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
}
