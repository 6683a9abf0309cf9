package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.halvern.model.Times;
import org.junit.jupiter.api.Test;

class CsvRowsTest {
  private static final int[] LETTERS = "ab07 ,;\t\"'#\n\r\\é€😀".codePoints().toArray();

  private static final QuoteStrategy OTHER_SEPARATORS =
      new QuoteStrategy() {
        @Override
        public boolean quoteValue(int line, int field, String value) {
          return value.contains(";") || value.contains("\t");
        }
      };

  @Test
  void rowsAreThoseOfTheLibraryAndOfTheJdksTimes() throws IOException {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      var rows = new CsvRows(random.nextInt(50));
      var expected = new StringWriter();
      long time = 0;
      try (CsvWriter library =
          CsvWriter.builder()
              .lineDelimiter(LineDelimiter.LF)
              .quoteStrategy(OTHER_SEPARATORS)
              .build(expected)) {
        for (int row = 0; row < 50; row++) {
          List<String> cells = new ArrayList<>();
          for (int left = 2 + random.nextInt(4); left > 0; left--) {
            time = random.nextBoolean() ? time + random.nextInt(-50_000, 50_000) : anyTime(random);
            String instant = Instant.ofEpochSecond(time).toString();
            switch (random.nextInt(3)) {
              case 0 -> {
                cells.add(text(random));
                rows.text(cells.getLast());
              }
              case 1 -> {
                cells.add(instant.substring(0, instant.indexOf('T')));
                rows.date(time);
              }
              default -> {
                cells.add(instant);
                rows.time(time);
              }
            }
          }
          library.writeRecord(cells);
          rows.endRow();
        }
      }
      assertThat(rows.toBytes()).asString(UTF_8).as("seed %d", seed).isEqualTo(expected.toString());
    }
  }

  private static long anyTime(Random random) {
    return switch (random.nextInt(4)) {
      case 0 -> Times.EARLIEST;
      case 1 -> Times.LATEST;
      case 2 -> 0;
      default -> random.nextLong(Times.EARLIEST, Times.LATEST);
    };
  }

  private static String text(Random random) {
    int[] text = random.ints(random.nextInt(5), 0, LETTERS.length).map(i -> LETTERS[i]).toArray();
    return new String(text, 0, text.length);
  }
}
