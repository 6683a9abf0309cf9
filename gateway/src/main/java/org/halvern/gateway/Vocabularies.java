package org.halvern.gateway;

import org.halvern.model.Refusal;
import org.halvern.model.Vocabulary;

/** The versions of the network's vocabulary. */
@FunctionalInterface
interface Vocabularies {
  /** Refuses, since {@code UNDER} without a hierarchy would quietly match the one code alone. */
  Vocabularies NONE =
      _ -> {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT, "UNDER needs a vocabulary, and this snapshot has none");
      };

  /** The version that a snapshot names. It may block while that is fetched. */
  Vocabulary at(long version);
}
