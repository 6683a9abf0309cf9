package org.halvern.gateway.zip;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;

class LineDeflaterTest {
  private static final byte[] LAST_BLOCK = {3, 0};

  @Test
  void zlibReadsAnyPiecesBackAsOneStream() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 1000); seed++) {
      var random = new Random(seed);
      List<byte[]> pieces = new ArrayList<>();
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        pieces.add(random.nextInt(4) == 0 ? table(random, random.nextInt(2000)) : lines(random));
      }
      assertComeBack(pieces, "seed " + seed);
    }
  }

  @Test
  void everyLengthAndDistanceOfARepeatComesBack() throws IOException {
    var random = new Random(1);
    for (int length = 0;
        length < 40_000;
        length += length < 600 || length / 8 == 4095 || length / 8 == 4096 ? 1 : 1 + length / 50) {
      String line = new String(random.ints(length, 'a', 'z').toArray(), 0, length) + "\n";
      String apart = ",12345678" + line.strip() + ",12345678";
      assertComeBack(
          List.of(line.repeat(3).getBytes(UTF_8), apart.getBytes(UTF_8)), "length " + length);
    }
    for (int length = 32_750; length < 32_780; length++) {
      String line = ",12345678" + "x".repeat(length) + ",12345678\n";
      assertComeBack(List.of(line.repeat(2).getBytes(UTF_8)), "length " + length);
    }
  }

  /** The best code for these counts is longer than deflate allows. */
  @Test
  void veryUnevenLettersComeBack() throws IOException {
    List<Character> letters = new ArrayList<>();
    for (int letter = 0; letter < 19; letter++) {
      letters.addAll(Collections.nCopies(1 << letter, (char) ('a' + letter)));
    }
    var text = new StringBuilder();
    letters.forEach(text::append);
    assertComeBack(List.of(text.toString().getBytes(UTF_8)), "uneven");
  }

  @Test
  void aTableIsSmallerThanByZlibsFastestLevel() {
    byte[] table = table(new Random(1), 4000);
    try (var zlib = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true)) {
      zlib.setInput(table);
      zlib.finish();
      assertThat(LineDeflater.deflate(table)).hasSizeLessThan(zlib.deflate(new byte[table.length]));
    }
  }

  private static void assertComeBack(List<byte[]> pieces, String what) throws IOException {
    var plain = new ByteArrayOutputStream();
    var deflated = new ByteArrayOutputStream();
    for (byte[] piece : pieces) {
      plain.write(piece);
      deflated.write(LineDeflater.deflate(piece));
    }
    deflated.write(LAST_BLOCK);
    try (var zlib = new Inflater(/* nowrap= */ true)) {
      var in = new InflaterInputStream(new ByteArrayInputStream(deflated.toByteArray()), zlib);
      assertThat(in.readAllBytes()).as(what).isEqualTo(plain.toByteArray());
      assertThat(zlib.getBytesRead()).as(what).isEqualTo(deflated.size());
    }
  }

  private static byte[] table(Random random, int rows) {
    var text = new StringBuilder();
    long time = 1_600_000_000;
    for (int row = 0; row < rows; row++) {
      time += random.nextInt(9000);
      String instant = Instant.ofEpochSecond(time).toString();
      text.append(
          "%s,%.10s,%s\n"
              .formatted(Long.toString(random.nextLong(1L << 60), 36), instant, instant));
    }
    return text.toString().getBytes(UTF_8);
  }

  /** Any bytes, in lines that are each the last with a few changes. */
  private static byte[] lines(Random random) {
    byte[] letters = new byte[2 + random.nextInt(1 << random.nextInt(10))];
    random.nextBytes(letters);
    letters[0] = ',';
    byte[] line = new byte[random.nextInt(1 << random.nextInt(11))];
    var text = new ByteArrayOutputStream();
    for (int left = random.nextInt(60); left > 0; left--) {
      for (int change = random.nextInt(line.length + 1) >> random.nextInt(6);
          change > 0;
          change--) {
        line[random.nextInt(line.length)] = letters[random.nextInt(letters.length)];
      }
      int from = random.nextInt(Math.min(3, line.length + 1));
      text.write(line, from, line.length - from);
      if (random.nextInt(10) > 0) {
        text.write('\n');
      }
    }
    return text.toByteArray();
  }
}
