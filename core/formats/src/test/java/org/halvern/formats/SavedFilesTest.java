package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.halvern.formats.Notation.DateOrder;
import org.halvern.formats.Notation.DecimalMark;
import org.halvern.formats.table.WrittenTimes;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Event files as spreadsheets, databases and R save them. */
class SavedFilesTest {
  private static final String CLEAN =
      "patient,code,time,value,unit\n007,NA,2024-01-20T09:00:00Z,1.5,U/L\np2,c,2024-01-20,,\n";

  private static List<Event> read(String text, Notation notation) throws IOException {
    List<Event> events = new ArrayList<>();
    new EventFileReader(new ByteArrayInputStream(text.getBytes(notation.encoding())), "f", notation)
        .transferTo(events::add);
    return events;
  }

  private static List<Event> read(String text) throws IOException {
    return read(text, Notation.DEFAULT);
  }

  private static List<Double> values(String separator, String cells, DecimalMark mark)
      throws IOException {
    String rows = cells.replaceAll("([^_]+)_?", "p|c|2024-01-20|\"$1\"\n");
    String file = ("patient|code|time|value\n" + rows).replace("|", separator);
    return read(file, new Notation(UTC, null, mark, UTF_8)).stream().map(Event::value).toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFsep=;\r\nPatient;Code;Time;Value;Unit\r\n007;NA;20.01.2024 09:00;1,5;U/L\r\n;;;;\r\np2;c;20.01.2024;;\r\n",
        "Labs, 5\" tubes\n\npatient\tcode\ttime\tvalue\tunit\tward\n007\tNA\t2024-01-20 09:00:00.000\t1.5\tU/L\tA, B\np2\tc\t2024-01-20\tNULL\t\\N\t\n",
        "\"\",\"id\",\"patient\",\"code\",\"time\",\"value\",\"unit\"\n\"1\",NA,\"007\",\"NA\",2024-01-20 09:00:00,1.5,\"U/L\"\n\"2\",NA,\"p2\",\"c\",2024-01-20,NA,NA\n",
        "patient, code, time, value, unit\r007\u00A0, \"NA\", 1/20/2024 9:00 AM, 1.5, U/L\r\rpatient, code, time, value, unit\rp2, c, 20-Jan-2024, NULL, NULL",
      })
  void givesTheEventsOfTheCleanFile(String file) throws IOException {
    assertThat(read(file)).isEqualTo(read(CLEAN));
  }

  @Test
  void readsAStatedEncoding() throws IOException {
    assertThat(read(CLEAN, new Notation(UTC, null, null, UTF_16))).isEqualTo(read(CLEAN));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          01/02/2024                    | DMY | 2024-02-01T00:00:00Z
          01/02/2024                    | MDY | 2024-01-02T00:00:00Z
          2024/2/1                      |     | 2024-02-01T00:00:00Z
          2/2/2024 12:05 am             |     | 2024-02-02T05:05:00Z
          Feb 1, 2024 12:05 PM          |     | 2024-02-01T17:05:00Z
          01FEB2024:09:00:00            |     | 2024-02-01T14:00:00Z
          2024-02-01 09:00:00.5 UTC     |     | 2024-02-01T09:00:00Z
          2024-02-01 09:00:00.00 +01:00 |     | 2024-02-01T08:00:00Z
          2024-02-01 09:00:00-08        |     | 2024-02-01T17:00:00Z
          """)
  void readsWrittenTimes(String text, DateOrder order, String utc) {
    var notation = new Notation(ZoneId.of("America/New_York"), order, null, UTF_8);
    assertThat(EventTimes.format(WrittenTimes.parse(text, notation))).isEqualTo(utc);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          p,c,01/02/2024,            | --dates dmy or --dates mdy
          p,c,20/02/24,              | year in four digits
          p,c,31/02/2024,            | does not exist
          p,c,2024-02-01 09:00 EST,  | is not an ISO 8601
          p,c,2024-02-01,"1,234"     | --decimal point or --decimal comma
          p,c,2024-02-01,~5          | is not a number
          p,c,2024-02-01,"1,2,3"     | is not a number
          NULL,c,2024-02-01,         | patient is missing
          1.23457E+11,c,2024-02-01,  | rounded by a spreadsheet
          """)
  void refusesWhatItWouldHaveToGuess(String row, String advice) {
    assertThatThrownBy(() -> read("Title\npatient,code,time,value\n" + row))
        .hasMessageStartingWith("f, line 3, column")
        .hasMessageContaining(advice);
  }

  @Test
  void aFileHasOneDecimalMark() throws IOException {
    assertThat(values(";", "1,025_1.234,5_\u22122", null)).containsExactly(1.025, 1234.5, -2.0);
    assertThat(values(";", "0.5_1.025", null)).containsExactly(0.5, 1.025);
    assertThat(values(",", "1.025_1,234,567", null)).containsExactly(1.025, 1234567.0);
    assertThat(values(";", "1.025", DecimalMark.COMMA)).containsExactly(1025.0);
    String manyParts = "1,025_" + "7_".repeat(50_000);
    assertThat(values(";", manyParts + "2,5", null)).startsWith(1.025).endsWith(2.5);
    assertThat(values(";", "2,5_" + manyParts + "1,025", null)).endsWith(1.025);
    assertThatThrownBy(() -> values(";", "7_" + manyParts + "250,000", null))
        .hasMessageContainingAll("line 3", "decimals or thousands");
    assertThat(values(",", "1,025", DecimalMark.POINT)).containsExactly(1025.0);
    assertThatThrownBy(() -> values(";", "1.025", null)).hasMessageContaining("--decimal");
    assertThatThrownBy(() -> values(";", "1,025_2.5", null))
        .hasMessageContaining("another decimal");
    assertThatThrownBy(() -> values(";", "2.5", DecimalMark.COMMA))
        .hasMessageContaining("not a num");
  }

  @Test
  void decimalsAreRoundedAsJavaRoundsThem() throws IOException {
    var random = new Random(1);
    List<String> texts =
        Stream.generate(
                () ->
                    BigDecimal.valueOf(
                            random.nextLong() >>> random.nextInt(1, 60), random.nextInt(16))
                        .toPlainString())
            .limit(20_000)
            .toList();
    assertThat(values(",", String.join("_", texts), null))
        .isEqualTo(texts.stream().map(Double::valueOf).toList());
  }

  @Test
  void aRowSortedAboveTheHeaderIsNoTitle() {
    assertThatThrownBy(() -> read("a,c,2024-01-01\npatient,code,time\nz,c,2024-01-01\n"))
        .hasMessage("f, line 1, column 1: a row stands above the header, which is on line 2");
  }

  @Test
  void anExportKeepsTextsThatLookLikeNoValue() throws IOException {
    var event = new Event("NA", 1, false, "1.5E+11", "NULL", 0, 1.025, "N/A");
    var file = new ByteArrayOutputStream();
    try (var writer = new EventFileWriter(file)) {
      writer.write(event);
    }
    assertThat(read(file.toString(UTF_8))).containsExactly(event);
  }
}
