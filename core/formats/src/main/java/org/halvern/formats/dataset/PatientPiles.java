package org.halvern.formats.dataset;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.google.common.hash.Hashing;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Brings each patient's rows together in bounded memory. Rows are dealt by patient into piles in a
 * scratch file, and a pile that is too large for the heap is dealt again.
 */
final class PatientPiles implements Closeable {
  /** Takes all rows of one patient, in the order read. */
  interface PatientSink {
    void accept(PreviousIds.Rows rows) throws IOException;
  }

  /** Takes all rows of some patients, as bytes. */
  interface PileSink {
    void accept(byte[] pile) throws IOException;
  }

  /** The most of a pile that a thread holds as bytes, unless it is one patient's. */
  static final int PILE_BYTES = 1 << 22;

  private static final int MAX_PILES = 512;
  private static final int BLOCK_BYTES = 1 << 14;

  private final EntryCodec codec;
  private final int depth;
  private final @Nullable Writer[] writers;

  private final AtomicInteger drained = new AtomicInteger();
  private @Nullable FileChannel file;
  private String lastPatient = "";
  private int lastPile;

  PatientPiles() {
    this(new EntryCodec(), 0, MAX_PILES);
  }

  private PatientPiles(EntryCodec codec, int depth, int count) {
    this.codec = codec;
    this.depth = depth;
    this.writers = new Writer[count];
  }

  /** Any thread may call it. */
  byte[] encode(Entry entry) {
    return codec.encode(entry);
  }

  void add(String patient, int fileNumber, long line, byte[] bytes) throws IOException {
    if (!patient.equals(lastPatient)) {
      lastPatient = patient;
      int hash = Hashing.murmur3_32_fixed(depth).hashUnencodedChars(lastPatient).asInt();
      lastPile = Math.floorMod(hash, writers.length);
    }
    Writer writer = writers[lastPile];
    if (writer == null) {
      writer = new Writer(patient);
      writers[lastPile] = writer;
    }
    writer.add(patient, fileNumber, line, bytes);
  }

  /** Passes on piles until none is left. Several threads may do so at once. */
  void drain(PileSink sink) throws IOException {
    for (int number = drained.getAndIncrement();
        number < writers.length;
        number = drained.getAndIncrement()) {
      Writer writer = writers[number];
      writers[number] = null;
      if (writer != null) {
        writer.drain(sink);
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      file = Spool.scratchFile();
    }
    return file;
  }

  /**
   * Decodes one patient at a time, so that their rows are garbage before the collector meets them.
   */
  void forEachPatient(byte[] pile, PatientSink sink) throws IOException {
    Map<String, IntArrayList> starts = new LinkedHashMap<>();
    for (var in = CodedInputStream.newInstance(pile); !in.isAtEnd(); ) {
      int start = in.getTotalBytesRead();
      in.readUInt32();
      in.readUInt64();
      int end = in.readUInt32() + in.getTotalBytesRead();
      starts.computeIfAbsent(EntryCodec.patient(in), _ -> new IntArrayList()).add(start);
      in.skipRawBytes(end - in.getTotalBytesRead());
    }
    for (IntArrayList ofPatient : starts.values()) {
      sink.accept(
          () -> {
            List<Entry> rows = new ArrayList<>(ofPatient.size());
            for (var start : ofPatient) {
              rows.add(decode(pile, start.value));
            }
            return rows;
          });
    }
  }

  private Entry decode(byte[] pile, int start) throws IOException {
    var in = CodedInputStream.newInstance(pile, start, pile.length - start);
    int fileNumber = in.readUInt32();
    long line = in.readUInt64();
    in.readUInt32();
    Entry entry = codec.read(in);
    for (Entry reading = entry; reading != null; reading = reading.previous) {
      reading.file = fileNumber;
      reading.line = line;
    }
    return entry;
  }

  /** One pile: full blocks in the file, and the last on the heap. */
  private final class Writer {
    private final ByteArrayOutputStream last = new ByteArrayOutputStream();
    private final CodedOutputStream out = CodedOutputStream.newInstance(last, 1024);
    private final LongArrayList offsetsAndSizes = new LongArrayList();
    private final String firstPatient;
    private boolean severalPatients;
    private long bytes;

    Writer(String firstPatient) {
      this.firstPatient = firstPatient;
    }

    void add(String patient, int fileNumber, long line, byte[] encoded) throws IOException {
      severalPatients = severalPatients || !patient.equals(firstPatient);
      out.writeUInt32NoTag(fileNumber);
      out.writeUInt64NoTag(line);
      out.writeByteArrayNoTag(encoded);
      if (last.size() >= BLOCK_BYTES) {
        ByteBuffer block = ByteBuffer.wrap(takeLast());
        offsetsAndSizes.add(file().position(), block.remaining());
        while (block.hasRemaining()) {
          file().write(block);
        }
      }
    }

    void drain(PileSink sink) throws IOException {
      byte[] tail = takeLast();
      int count = offsetsAndSizes.size() / 2;
      if (bytes <= PILE_BYTES || !severalPatients) {
        ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(bytes));
        for (int block = 0; block < count; block++) {
          all.put(read(block));
        }
        sink.accept(all.put(tail).array());
        return;
      }
      int parts = (int) Math.min(MAX_PILES, 2 * bytes / PILE_BYTES + 1);
      try (var smaller = new PatientPiles(codec, depth + 1, parts)) {
        for (int block = 0; block <= count; block++) {
          var in = CodedInputStream.newInstance(block < count ? read(block) : tail);
          while (!in.isAtEnd()) {
            int fileNumber = in.readUInt32();
            long line = in.readUInt64();
            byte[] encoded = in.readByteArray();
            smaller.add(
                EntryCodec.patient(CodedInputStream.newInstance(encoded)),
                fileNumber,
                line,
                encoded);
          }
        }
        smaller.drain(sink);
      }
    }

    private byte[] takeLast() throws IOException {
      out.flush();
      byte[] block = last.toByteArray();
      last.reset();
      bytes += block.length;
      return block;
    }

    private byte[] read(int block) throws IOException {
      long offset = offsetsAndSizes.get(2 * block);
      ByteBuffer buffer = ByteBuffer.allocate((int) offsetsAndSizes.get(2 * block + 1));
      while (buffer.hasRemaining()) {
        if (file().read(buffer, offset + buffer.position()) < 0) {
          throw new EOFException("a temporary file was cut short");
        }
      }
      return buffer.array();
    }
  }
}
