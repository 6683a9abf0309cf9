package org.halvern.model.columns;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ColumnsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 2000);

  @Test
  void anyNumbersComeBack() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      int bits = 1 + seed % 64;
      long base = random.nextLong() >> random.nextInt(64);
      long unit = random.nextBoolean() ? 1 : random.nextInt(100_000);
      long[] numbers =
          random.longs(random.nextInt(100)).map(n -> base + unit * (n >> (64 - bits))).toArray();
      if (random.nextBoolean()) {
        Arrays.sort(numbers);
      }
      byte[] packed = NumberColumn.pack(numbers);
      ByteBuffer in = ByteBuffer.allocate(packed.length + 3).position(3).put(packed).position(3);

      assertThat(NumberColumn.unpack(in, numbers.length)).as("seed %d", seed).isEqualTo(numbers);
    }
  }

  @Test
  void theExtremesComeBack() {
    long[] extremes = {Long.MIN_VALUE, -1, 0, 1, Long.MAX_VALUE};
    for (int i = 0; i < 125; i++) {
      long[] numbers = {extremes[i % 5], extremes[i / 5 % 5], extremes[i / 25]};
      assertThat(NumberColumn.unpack(ByteBuffer.wrap(NumberColumn.pack(numbers)), 3))
          .isEqualTo(numbers);
    }
  }

  @Test
  void anyNamesComeBack() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(seed);
      int[] letters = random.ints(1 << seed % 10, 1, seed % 3 == 0 ? 0xD000 : 128).toArray();
      int longest = 1 + random.nextInt(40);
      List<String> names =
          Stream.generate(() -> name(random, letters, 1 + random.nextInt(longest)))
              .limit(1 + random.nextInt(200))
              .toList();

      NameColumn read = NameColumn.unpack(ByteBuffer.wrap(pack(names)));

      assertThat(IntStream.range(0, read.size()).mapToObj(read::get).toList())
          .as("seed %d", seed)
          .isEqualTo(names);
    }
  }

  @Test
  void aColumnTakesOnlyTheBitsThatItNeeds() {
    var random = new Random(1);
    int[] hex = "0123456789abcdef".chars().toArray();
    assertThat(pack(Stream.generate(() -> name(random, hex, 16)).limit(1000).toList()))
        .hasSizeLessThan(8 * 1000 + 50);
    long[] days = random.longs(1000, 0, 256).map(day -> (day + 19_000) * 86_400).toArray();
    assertThat(NumberColumn.pack(days)).hasSizeLessThan(1000 + 20);
    Arrays.sort(days);
    assertThat(NumberColumn.pack(days)).hasSizeLessThan(1000 / 4 + 20);
    assertThat(NumberColumn.pack(new long[1000])).hasSizeLessThan(10);
  }

  @Test
  void aColumnThatEndsEarlyIsRefused() {
    byte[] names = pack(IntStream.range(0, 100).mapToObj(i -> "p" + i * i).toList());
    for (int length = 0; length < names.length; length++) {
      ByteBuffer part = ByteBuffer.wrap(names, 0, length);
      assertThatIllegalArgumentException().isThrownBy(() -> NameColumn.unpack(part));
    }
    byte[] numbers = NumberColumn.pack(LongStream.range(0, 100).map(i -> i * i % 777).toArray());
    for (int length = 0; length < numbers.length; length++) {
      ByteBuffer part = ByteBuffer.wrap(numbers, 0, length);
      assertThatIllegalArgumentException().isThrownBy(() -> NumberColumn.unpack(part, 100));
    }
  }

  private static String name(Random random, int[] letters, int length) {
    return new String(
        random.ints(length, 0, letters.length).map(i -> letters[i]).toArray(), 0, length);
  }

  private static byte[] pack(List<String> names) {
    int[] starts = new int[names.size() + 1];
    for (int i = 0; i < names.size(); i++) {
      starts[i + 1] = starts[i] + names.get(i).getBytes(UTF_8).length;
    }
    return new NameColumn(String.join("", names).getBytes(UTF_8), starts).pack();
  }
}
