package org.halvern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.formats.DataSet;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.dataset.Terms;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.source.LoadOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads rows that earlier releases read otherwise, and notes which classes that takes. */
final class OldRulesFenceTest {
  private static final String OLD_RULES = "org.halvern.formats.earlier.";

  @ParameterizedTest
  @ValueSource(strings = {"omop", "fhir", "synthea", "meds"})
  void aFirstLoadRunsNoRuleOfAnEarlierRelease(String format) throws ReflectiveOperationException {
    assertThat(oldRulesUsed(format, /* looksBack= */ false)).isEmpty();
    assertThat(oldRulesUsed(format, /* looksBack= */ true))
        .anyMatch(name -> name.matches(".*Of0\\d"));
  }

  private static List<String> oldRulesUsed(String format, boolean looksBack)
      throws ReflectiveOperationException {
    var loader = new NotingLoader();
    loader
        .loadClass(Reading.class.getName())
        .getMethod("run", String.class, boolean.class)
        .invoke(null, format, looksBack);
    return loader.names.stream().filter(name -> name.startsWith(OLD_RULES)).toList();
  }

  /** Runs inside the loader. */
  public static final class Reading {
    private Reading() {}

    public static void run(String format, boolean looksBack) throws IOException {
      try (RowStore rows = RowStore.scratch()) {
        var terms = new Terms(1, LoadOrder.Mode.UNSAID, "", looksBack);
        var intake = new Intake(List.of(List.of(_ -> {})), terms, rows, () -> {});
        DataSet.inFolder(Path.of("src/test/upgrades/data-sets", format), null)
            .read(Notation.DEFAULT, intake);
        assertThat(intake.eventsAt(0)).isPositive();
      }
    }
  }

  /** Loads the importers afresh. */
  private static final class NotingLoader extends ClassLoader {
    final Set<String> names = ConcurrentHashMap.newKeySet();

    NotingLoader() {
      super(OldRulesFenceTest.class.getClassLoader());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith("org.halvern.formats.")
          && !name.startsWith(OldRulesFenceTest.class.getName())) {
        return super.loadClass(name, resolve);
      } else if (!names.add(name)) {
        return findLoadedClass(name);
      }
      try (InputStream file = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
        byte[] bytes = file.readAllBytes();
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }
  }
}
