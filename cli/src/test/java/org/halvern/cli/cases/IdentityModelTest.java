package org.halvern.cli.cases;

import static org.halvern.cli.cases.ExtractFormat.EVENTS;
import static org.halvern.cli.cases.ExtractFormat.EVENTS_WITH_IDS;
import static org.halvern.cli.cases.ExtractFormat.FHIR;
import static org.halvern.cli.cases.ExtractFormat.OMOP;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No load loses a happening, undoes, doubles or misplaces a correction, shows a withdrawn person,
 * or stops for nothing. {@code -Didentity.seeds=N} and {@code -Didentity.firstSeed=N} run longer.
 */
@NullMarked
final class IdentityModelTest {
  private record Setting(ExtractFormat format, boolean isDealt) {}

  private static final List<Setting> SETTINGS =
      List.of(
          new Setting(FHIR, false),
          new Setting(OMOP, false),
          new Setting(FHIR, true),
          new Setting(OMOP, true),
          new Setting(EVENTS, false),
          new Setting(EVENTS_WITH_IDS, false),
          new Setting(FHIR, false));

  /** By default, one of each format. */
  static LongStream seeds() {
    long first = Long.getLong("identity.firstSeed", 3);
    return LongStream.range(first, first + Long.getLong("identity.seeds", 4));
  }

  /** The folder stays after a failure, with the inputs that the story names. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aYearOfLoads(long seed, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException {
    Setting setting = SETTINGS.get(Math.floorMod(seed, SETTINGS.size()));
    var world = new HiddenWorld(Random.from(new SplittableRandom(seed)), setting.format());
    try (var sites =
        new Hospitals(folder, setting.isDealt() ? List.of("a", "b", "c") : Hospitals.SITES)) {
      new IdentityStory(world, sites, setting.isDealt()).tell();
    } catch (AssertionError | RuntimeException failure) {
      String story = String.join("\n", world.told);
      throw new AssertionError(
          "seed %d: %s%n%s".formatted(seed, failure.getMessage(), story), failure);
    }
  }
}
