package org.halvern.model;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Where saved definitions are looked up. Calls may block, and see all that was saved before. */
public interface DefinitionLibrary {
  DefinitionLibrary EMPTY =
      new DefinitionLibrary() {
        @Override
        public void find(List<SavedDefinition.Id> ids, Consumer<SavedDefinition> found) {}

        @Override
        public Optional<SavedDefinition.Id> newest(String name) {
          return Optional.empty();
        }
      };

  /** Hands over those that exist as they arrive, so that the caller can refuse too many. */
  void find(List<SavedDefinition.Id> ids, Consumer<SavedDefinition> found);

  Optional<SavedDefinition.Id> newest(String name);

  /** What to tell someone who wrote this, and so named no definition. */
  default String whyUnknown(String written) {
    String name = written.split("@", 2)[0];
    if (!SavedDefinition.isName(name)) {
      return "A saved definition is named with its version, as in \"diabetes@2\".";
    }
    return newest(name)
        .map(
            newest ->
                (name.equals(written)
                        ? "Say which version of %s you mean, so that a later one cannot change the cohort. The newest is \"%s\"."
                        : "The definition %s has no such version. The newest is \"%s\".")
                    .formatted(name, newest))
        .orElse(
            "No definition is saved as %s. Names are case-sensitive, and \"halvern definitions list\" shows them."
                .formatted(name));
  }
}
