package org.halvern.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.halvern.model.Ranges;
import org.halvern.storage.checkpoint.PatientFiles;
import org.halvern.storage.files.FileRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatientTableTest {
  @Test
  void admitsRepeatsAndNewPairsButNoContradiction() {
    PatientTable table = new PatientTable();
    table.register("p1", 0);

    assertThat(table.admits("p1", 0)).isTrue();
    assertThat(table.admits("p2", 5)).isTrue();
    assertThat(table.admits("p2", 0)).isFalse();
    assertThat(table.admits("p1", 5)).isFalse();
    assertThat(table.admits("p2", PatientTable.ABSENT)).isFalse();
  }

  @Test
  void everyCheckpointHoldsThePairsOfItsMomentThroughErasuresAndRestarts(@TempDir Path root)
      throws IOException {
    var random = new Random(1);
    var table = new PatientTable();
    var files = new PatientFiles(table, Files.createDirectory(root.resolve("store")));
    List<String> expected = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      change(table, expected, random);
      PatientTable.Frozen frozen = table.freeze();
      List<String> then = List.copyOf(expected);
      change(table, expected, random);
      Path checkpoint = Files.createDirectory(root.resolve("checkpoint" + round));
      List<FileRef> saved = files.saveTo(checkpoint, frozen);

      var restored = new PatientTable();
      var itsFiles = new PatientFiles(restored, Files.createDirectory(root.resolve("s" + round)));
      itsFiles.restore(checkpoint, saved);
      assertThat(
              IntStream.range(0, restored.size())
                  .mapToObj(number -> new String(restored.utf8Of(number), UTF_8)))
          .isEqualTo(then);
      if (random.nextInt(4) == 0) {
        table = restored;
        files = itsFiles;
        expected = new ArrayList<>(then);
      }
    }
  }

  private static void change(PatientTable table, List<String> names, Random random) {
    for (int left = 1 + random.nextInt(20); left > 0; left--) {
      names.add("p" + names.size());
      assertThat(table.number(names.getLast())).isEqualTo(names.size() - 1);
    }
    if (random.nextInt(6) == 0) {
      int[] going = random.ints(5, 0, names.size()).toArray();
      table.erase(going);
      for (int number : going) {
        assertThat(table.numberOf(names.get(number))).isEqualTo(PatientTable.ABSENT);
        assertThat(table.admits("stranger", number)).isFalse();
        names.set(number, new String(Ranges.erased(names.get(number).getBytes(UTF_8)), UTF_8));
      }
    }
  }
}
