package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.halvern.site.state.Contents;
import org.halvern.storage.Decided;
import org.junit.jupiter.api.Test;

/** Applying an entry of a site's log may ask the store only what the log has decided. */
class DecidedCallsTest {
  private static final String STORAGE = "org.halvern.storage";

  @Test
  void noEntryReachesAnythingElseOfTheStore() {
    JavaClasses site =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("org.halvern.site", STORAGE);
    Deque<JavaCodeUnit> toVisit = new ArrayDeque<>();
    site.get(Contents.class).getMethods().stream()
        .filter(method -> method.getName().equals("apply"))
        .forEach(toVisit::add);
    Set<JavaCodeUnit> seen = new HashSet<>();
    Set<String> undecided = new TreeSet<>();
    while (!toVisit.isEmpty()) {
      JavaCodeUnit caller = toVisit.pop();
      for (JavaCodeUnit called : calledBy(caller).toList()) {
        String owner = called.getOwner().getPackageName();
        if (owner.startsWith(STORAGE) && !isDecided(called)) {
          undecided.add(
              caller.getOwner().getSimpleName()
                  + " calls "
                  + called.getOwner().getSimpleName()
                  + "."
                  + called.getName());
        } else if (owner.startsWith("org.halvern.site") && seen.add(called)) {
          toVisit.add(called);
        }
      }
    }

    assertThat(undecided)
        .containsExactlyInAnyOrder(
            // For entries of release 0.6 and earlier.
            "AmbiguousWrites calls Finder.findRemovedAtEvenIfPurged",
            // It only deletes scratch files.
            "Folders calls Deletions.ofFolder",
            // These only narrow a search, whose every find is then checked.
            "OrphanedRows calls EventStore.losses",
            "RepeatedEvents calls PreparedBulk.forEachRevising");
  }

  /** Calls in lambdas count as those of the method around them. */
  private static Stream<JavaCodeUnit> calledBy(JavaCodeUnit caller) {
    return Stream.concat(
            caller.getCallsFromSelf().stream(), caller.getCodeUnitReferencesFromSelf().stream())
        .flatMap(access -> access.getTarget().resolveMember().stream())
        .map(JavaCodeUnit.class::cast);
  }

  private static boolean isDecided(JavaCodeUnit called) {
    return called.isConstructor()
        || called.isAnnotatedWith(Decided.class)
        || called.getOwner().isAnnotatedWith(Decided.class);
  }
}
