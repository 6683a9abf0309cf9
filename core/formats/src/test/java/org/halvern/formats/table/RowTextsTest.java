package org.halvern.formats.table;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTextsTest {
  private static final String CHARS = "aaa,,,\"\"\n\n\r \t";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void piecesHaveTheRowsAndLinesOfTheWholeText(boolean padded) {
    var random = new Random(1);
    for (int turn = 0; turn < 30_000; turn++) {
      var text = new StringBuilder();
      random.ints(random.nextInt(30), 0, CHARS.length()).forEach(i -> text.append(CHARS.charAt(i)));
      List<String> whole = new ArrayList<>();
      parse(text.toString(), 0, padded, whole);

      List<String> cut = new ArrayList<>();
      var texts =
          new RowTexts(new StringReader(text.toString()), ',', '"', padded, 1 + random.nextInt(4));
      RowTexts.Piece piece = texts.next();
      while (piece != null && parse(piece.text(), piece.linesAbove(), padded, cut)) {
        piece = texts.next();
      }

      assertThat(cut).as(() -> "of " + text.chars().boxed().toList()).isEqualTo(whole);
    }
  }

  private static boolean parse(String text, long linesAbove, boolean padded, List<String> rows) {
    try {
      CsvReader.builder()
          .trimWhitespacesAroundQuotes(padded)
          .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
          .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
          .allowUnclosedQuote(false)
          .ofCsvRecord(text)
          .forEach(
              row -> rows.add(linesAbove + row.getStartingLineNumber() + ":" + row.getFields()));
      return true;
    } catch (CsvParseException e) {
      rows.add("fault");
      return false;
    }
  }
}
