package org.halvern.synthetic.omop;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/** Some rows of each table, as the text of its file. For one thread. */
final class TableTexts implements RowSink {
  private final Map<OmopTable, StringWriter> texts = new EnumMap<>(OmopTable.class);
  private final Map<OmopTable, CsvWriter> writers = new EnumMap<>(OmopTable.class);
  private long rows;

  static byte[] header(OmopTable table) {
    var text = new TableTexts();
    text.add(table, table.columns().toArray());
    return text.bytes(table);
  }

  @Override
  public void add(OmopTable table, Object... cells) {
    checkArgument(cells.length == table.columns().size(), "cells of %s", table);
    rows++;
    StringWriter text = texts.computeIfAbsent(table, _ -> new StringWriter());
    String[] fields = new String[cells.length];
    Arrays.setAll(fields, i -> cells[i].toString());
    if (table.isVocabulary()) {
      text.append(String.join("\t", fields)).append('\n');
    } else {
      writers
          .computeIfAbsent(
              table, _ -> CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(text))
          .writeRecord(fields);
    }
  }

  long rows() {
    return rows;
  }

  byte[] bytes(OmopTable table) {
    try {
      CsvWriter writer = writers.get(table);
      if (writer != null) {
        writer.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return texts.getOrDefault(table, new StringWriter()).toString().getBytes(UTF_8);
  }
}
