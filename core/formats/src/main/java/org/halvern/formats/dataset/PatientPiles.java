package org.halvern.formats.dataset;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.kept.Piles;

/** Brings each patient's entries together in bounded memory. */
final class PatientPiles implements Closeable {
  /** Takes all rows of one patient, in the order read. */
  interface PatientSink {
    void accept(History.Rows rows) throws IOException;
  }

  private final EntryCodec codec = new EntryCodec();
  private final Piles piles = new Piles();

  /** Any thread may call it. */
  byte[] encode(Entry entry) {
    return codec.encode(entry);
  }

  void add(String patient, int fileNumber, long line, byte[] bytes) throws IOException {
    piles.add(patient, fileNumber, line, bytes);
  }

  /**
   * Decodes one patient at a time, so that their rows are garbage before the collector meets them.
   * Several threads may do so at once.
   */
  void drain(PatientSink sink) throws IOException {
    piles.drain((_, rows) -> sink.accept(() -> decode(rows)));
  }

  @Override
  public void close() throws IOException {
    piles.close();
  }

  private List<Entry> decode(List<Piles.Piled> rows) throws IOException {
    List<Entry> entries = new ArrayList<>(rows.size());
    for (Piles.Piled row : rows) {
      Entry entry = codec.read(row.bytes());
      entry.readAt(row.file(), row.line());
      entries.add(entry);
    }
    return entries;
  }
}
