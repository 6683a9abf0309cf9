package org.halvern.storage.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each codec against the plain array that it was written from. */
@SuppressWarnings("MustBeClosedChecker") // The arena is closed after each test.
final class ColumnsTest {
  private static final SealedFile.Format FORMAT = new SealedFile.Format(9, 1);

  private final List<CheckedFile> opened = new ArrayList<>();

  @TempDir private Path folder;
  private final Arena arena = Arena.ofShared();
  private final SplittableRandom random = new SplittableRandom(1);
  private int files;

  @AfterEach
  void unmap() {
    arena.close();
    opened.forEach(CheckedFile::close);
  }

  @Test
  void theDocumentedExampleHasTheseBytes() throws IOException {
    packed(1000, 1003, 1001);
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(folder.resolve("0"))))
        .isEqualTo(
            "484c564e"
                + "0900"
                + "0100" // magic, kind, version
                + "1c00000000000000"
                + "0000000000000000" // 64 fields of 2 bits: 0, 3, 1, 0, ...
                + "e803000000000000"
                + "02000000" // base 1000; first word 0, width 2
                + "01000000"
                + "03000000"
                + "00000000" // one block, three numbers, padding
                + "2400000000000000"
                + "0100000000000000" // one section, of 36 bytes
                + "5c0ad5cb");
  }

  @Test
  void numbersOfEveryWidthReadBack() throws IOException {
    for (int width = 0; width <= 64; width++) {
      long mask = Bitsets.lowMask(width);
      long base = width < 62 ? random.nextLong() >> 2 : 0;
      long[] numbers = random.longs(random.nextInt(1, 300)).map(n -> base + (n & mask)).toArray();
      PackedColumn column = packed(numbers);
      int[] indexes = IntStream.range(0, numbers.length).toArray();
      assertThat(Arrays.stream(indexes).mapToLong(column::get).toArray()).isEqualTo(numbers);
      if (width < 56) {
        long[] gathered = Arrays.stream(indexes).asLongStream().toArray();
        FlatColumn.of(column, 0, 1, arena).lookUp(gathered, gathered.length);
        assertThat(gathered).isEqualTo(numbers);
      }
    }
  }

  @Test
  void numbersOfEveryWidthAreComparedWithARange() throws IOException {
    for (int width = 0; width <= 60; width++) {
      long[] numbers = random.longs(64, -5, Bitsets.lowMask(width) - 4).toArray();
      PackedColumn column = packed(numbers);
      for (int trial = 0; trial < 200; trial++) {
        long lowest =
            trial % 5 == 0 ? Long.MIN_VALUE : numbers[random.nextInt(64)] + random.nextInt(-1, 2);
        long highest =
            trial % 7 == 0 ? Long.MAX_VALUE : numbers[random.nextInt(64)] + random.nextInt(-1, 2);
        long lanes =
            trial % 2 == 0 ? -1L : random.nextLong() << random.nextInt(64) >>> random.nextInt(64);
        long expected = 0;
        for (int lane = 0; lane < 64; lane++) {
          expected |= (lowest <= numbers[lane] && numbers[lane] <= highest ? 1L : 0L) << lane;
        }
        assertThat(column.lanesBetween(0, lanes, lowest, highest)).isEqualTo(expected & lanes);
      }
    }
  }

  @Test
  void aSortedStretchIsSearchedWhateverLiesAroundIt() throws IOException {
    for (int trial = 0; trial < 60; trial++) {
      int from = random.nextInt(130);
      int to = from + random.nextInt(trial * 20 + 1);
      long[] numbers = random.longs(to + random.nextInt(1, 70), 0, 500).toArray();
      Arrays.sort(numbers, from, to);
      PackedColumn column = packed(numbers);
      for (int target = -1, expected = from; target <= 501; target++) {
        while (expected < to && numbers[expected] < target) {
          expected++;
        }
        assertThat(column.lowerBound(from, to, target)).isEqualTo(expected);
      }
    }
  }

  @Test
  void valuesAreExactAndCompareAsDoubles() throws IOException {
    double[] values = new double[64 * 60 + 5];
    Arrays.setAll(values, i -> random.nextInt(6) == 0 ? Double.NaN : valueOfKind(i / 64 % 6));
    var column =
        new ValueColumn(
            written(
                out -> {
                  try (var writer = new ValueColumn.Writer()) {
                    Arrays.stream(values).forEach(writer::add);
                    writer.writeTo(out);
                  }
                }));
    assertThat(IntStream.range(0, values.length).mapToDouble(column::get).toArray())
        .isEqualTo(values);
    for (int trial = 0; trial < 400; trial++) {
      double lowest = boundNear(values);
      double highest = trial % 3 == 0 ? lowest : boundNear(values);
      var range = new ValueColumn.Range(lowest, highest);
      for (int block = 0; block < Bitsets.wordsFor(values.length); block++) {
        long lanes = Bitsets.within(block, 0, values.length) & (random.nextLong() | trial % 2 - 1);
        long expected = 0;
        for (int i = block * 64; i < Math.min(values.length, block * 64 + 64); i++) {
          expected |= (lowest <= values[i] && values[i] <= highest ? 1L : 0L) << i;
        }
        assertThat(column.lanesIn(block, lanes, range)).isEqualTo(expected & lanes);
      }
    }
  }

  private double valueOfKind(int kind) {
    return switch (kind) {
      case 0 -> Double.NaN;
      case 1 -> random.nextInt(-50, 50);
      case 2 -> random.nextInt(-5000, 5000) / 100.0;
      case 3 -> random.nextLong(1L << 50) / 1e9;
      case 4 -> random.nextGaussian();
      default -> random.nextInt(-1, 2) * (random.nextBoolean() ? Double.MAX_VALUE : 1e-320) + 0.0;
    };
  }

  private double boundNear(double[] values) {
    double value = values[random.nextInt(values.length)];
    double bound = Double.isNaN(value) ? -0.0 : value;
    return List.of(Math.nextDown(bound), bound, Math.nextUp(bound)).get(random.nextInt(3));
  }

  @Test
  void idsReadBackAndTwelveLettersTakeNineBytes() throws IOException {
    String letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
    assertThat(idBytes(letters, 12, 12)).isLessThan(9.1);
    assertThat(idBytes("x", 1, 40)).isLessThan(2);
    assertThat(idBytes("aé—\0", 1, 300)).isLessThan(200);
  }

  private double idBytes(String letters, int shortest, int longest) throws IOException {
    List<byte[]> ids = new ArrayList<>();
    boolean[] used = new boolean[256];
    for (int i = 0; i < 3000; i++) {
      var id = new StringBuilder();
      random
          .ints(random.nextInt(shortest, longest + 1), 0, letters.length())
          .forEach(letter -> id.append(letters.charAt(letter)));
      ids.add(id.toString().getBytes(UTF_8));
      for (byte letter : ids.getLast()) {
        used[letter & 0xFF] = true;
      }
    }
    SectionReader sections =
        written(
            out -> {
              try (var writer = new IdColumn.Writer(out, used, longest)) {
                ids.forEach(id -> writer.add(id, 0, id.length));
                writer.finish();
              }
            });
    long bytes = sections.bytesLeft();
    var column = new IdColumn(sections);
    for (int i = 0; i < ids.size(); i++) {
      assertThat(column.get(i)).isEqualTo(ids.get(i));
    }
    return (double) bytes / ids.size();
  }

  @Test
  void keysAreFound() throws IOException {
    long[] keys = random.longs(50_000, 0, 1L << KeyIndex.KEY_BITS).toArray();
    Arrays.fill(keys, 100, 9_000, keys[0]);
    KeyIndex index = indexOf(keys);
    for (int row : new int[] {0, 1, 9_000, keys.length - 1}) {
      List<Integer> found = new ArrayList<>();
      index.find(keys[row], found::add);
      assertThat(found)
          .isEqualTo(
              IntStream.range(0, keys.length).filter(i -> keys[i] == keys[row]).boxed().toList());
    }
  }

  @Test
  void aLocatorNamesExactlyTheMembersThatHaveAKey() throws IOException {
    for (int[] sizes : new int[][] {{1}, {3, 70}, {300_000, 1, 9_000, 300_000, 17}}) {
      SetMultimap<Long, Integer> holders = LinkedHashMultimap.create();
      List<KeyIndex> members = new ArrayList<>();
      long shared = random.nextLong(1L << KeyIndex.KEY_BITS);
      for (int size : sizes) {
        long[] keys = random.longs(size, 0, 1L << KeyIndex.KEY_BITS).toArray();
        Arrays.fill(keys, 0, Math.min(size / 2, 500), shared);
        keys[size - 1] = members.size() % 2 == 0 ? (1L << KeyIndex.KEY_BITS) - 1 : 0;
        Arrays.stream(keys).forEach(key -> holders.put(key, members.size()));
        members.add(indexOf(keys));
      }
      try (var locator = new KeyLocator(members, () -> {})) {
        LongPredicate isWrong =
            key -> {
              List<Integer> found = new ArrayList<>();
              var _ = locator.touch(key);
              locator.forEachMemberWith(key, found::add);
              return !found.equals(List.copyOf(holders.get(key)));
            };
        assertThat(
                holders.keySet().stream()
                    .flatMapToLong(key -> LongStream.of(key, key ^ 1, key ^ 1L << 30))
                    .filter(isWrong))
            .isEmpty();
      }
    }
  }

  private KeyIndex indexOf(long[] keys) throws IOException {
    try (OffHeap column = OffHeap.confined(8L * keys.length);
        OffHeap scratch = OffHeap.confined(8L * keys.length)) {
      IntStream.range(0, keys.length).forEach(row -> column.setLong(row, keys[row]));
      return new KeyIndex(written(out -> KeyIndex.write(column, keys.length, scratch, out)));
    }
  }

  private PackedColumn packed(long... numbers) throws IOException {
    try (var writer = new PackedColumnWriter()) {
      Arrays.stream(numbers).forEach(writer::add);
      return new PackedColumn(written(writer::writeTo).next());
    }
  }

  private SectionReader written(Consumer<SealedFileWriter> body) throws IOException {
    Path file = folder.resolve(String.valueOf(files++));
    try (var out = new SealedFileWriter(file, FORMAT)) {
      body.accept(out);
      assertThat(out.seal()).isEqualTo(SealedFile.verify(file, FORMAT));
    }
    var checked = new CheckedFile(file, FORMAT, IllegalStateException::new);
    opened.add(checked);
    return new SectionReader(checked, arena);
  }
}
