package org.halvern.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.halvern.model.Timelines.Selection;
import org.halvern.model.query.Selector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A list that is in use has a table of all the store's codes, which no budget counts. */
final class ManyListsTest {
  private static final int CODES = 100_000;
  private static final int CODES_PER_LIST = 128;
  private static final int PATIENTS = 1024;

  /** Their tables come to 240 MB. */
  private static final int LISTS = 600;

  @Test
  void listsWhoseTablesExceedTheHeapAreAllRead(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    Process reader =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx128m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Reader.class.getName(),
                folder.resolve("store").toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(reader.waitFor(3, TimeUnit.MINUTES)).isTrue();
    } finally {
      reader.destroyForcibly();
    }
    assertThat(Files.readString(output)).contains(LISTS * CODES_PER_LIST + " found");
  }

  static final class Reader {
    private Reader() {}

    public static void main(String[] args) {
      var options = new StoreOptions(10_000, CODES, 16 << 20, false);
      try (EventStore store = EventStore.create(Path.of(args[0]), options)) {
        for (int write = 0; write < 10; write++) {
          Fixtures.apply(
              store,
              write + 1,
              IntStream.range(write * CODES / 10, (write + 1) * CODES / 10)
                  .mapToObj(n -> Fixtures.event("e" + n, 1, n % PATIENTS, code(n), n))
                  .toList());
          store.maintenance().flush();
        }
        try (StoreView view = store.view(10, List.of())) {
          // Running queries hold their selections until they end.
          List<Selection> held = new ArrayList<>();
          for (int list = 0; list < LISTS; list++) {
            held.add(view.select(listFrom(list * CODES_PER_LIST)));
          }
          System.out.println(held.stream().mapToInt(Reader::patientsOf).sum() + " found");
        }
      }
    }

    private static int patientsOf(Selection selection) {
      long[] bits = new long[PATIENTS / Long.SIZE];
      selection.markPatients(0, PATIENTS, bits);
      return BitSet.valueOf(bits).cardinality();
    }

    private static Selector listFrom(int first) {
      return new Selector.AnyOf(
          IntStream.range(first, first + CODES_PER_LIST)
              .<Selector>mapToObj(n -> new Selector.Code(code(n)))
              .toList());
    }

    private static String code(int number) {
      return "C" + (CODES + number);
    }
  }
}
