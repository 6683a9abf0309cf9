package org.halvern.formats.kept;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.google.common.hash.Hashing;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;
import org.halvern.formats.Pipeline;
import org.jspecify.annotations.Nullable;

/**
 * Brings each owner's rows together in bounded memory. Rows are dealt by owner into piles in a
 * scratch file, and a pile that is too large for the heap is dealt again.
 */
public final class Piles implements Closeable {
  /** A row's place in its pile, and where it was read. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Piled(int file, long line, byte[] pile, int start, int length) {
    public CodedInputStream bytes() {
      return CodedInputStream.newInstance(pile, start, length);
    }
  }

  /** Takes all rows of one owner, in the order added. */
  public interface Sink {
    void accept(String owner, List<Piled> rows) throws IOException;
  }

  /** Takes rows of one owner that follow each other. */
  private interface RunSink {
    void accept(String owner, int start) throws IOException;
  }

  /** Each is deleted once its piles are drained, while the events take their place on the disk. */
  private static final int PILES_A_FILE = 32;

  private static final int MAX_PILES = 512;
  private static final int BLOCK_BYTES = 1 << 14;

  // In plain Java, so that no library need be unpacked.
  private static final LZ4CompressorWithLength SHRINK =
      new LZ4CompressorWithLength(LZ4Factory.safeInstance().fastCompressor());
  private static final LZ4DecompressorWithLength EXPAND =
      new LZ4DecompressorWithLength(LZ4Factory.safeInstance().safeDecompressor());

  /** So many bytes may wait to be written. */
  private static final int WAITING_BYTES = 32 * BLOCK_BYTES;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Block(Writer pile, byte[] compressed) {}

  /** Spares the one thread that adds rows. */
  private final Pipeline<Block> blocks = new Pipeline<>("pile", WAITING_BYTES, this::write);

  /** The most of a pile that a thread holds, unless it is one owner's. */
  private final int pileBytes;

  private final int depth;
  private final @Nullable Writer[] writers;

  private final AtomicInteger drained = new AtomicInteger();
  private final List<PileFile> files;
  private @Nullable String lastOwner;
  private int lastPile;
  private boolean hasFailed;

  public Piles() {
    this(Math.clamp(Runtime.getRuntime().maxMemory() / (32L * Pipeline.WORKERS), 1 << 22, 1 << 25));
  }

  Piles(int pileBytes) {
    this(pileBytes, 0, MAX_PILES);
  }

  private Piles(int pileBytes, int depth, int count) {
    this.pileBytes = pileBytes;
    files = Stream.generate(PileFile::new).limit(Math.ceilDiv(count, PILES_A_FILE)).toList();
    this.depth = depth;
    this.writers = new Writer[count];
  }

  /** For one thread at a time. */
  public void add(String owner, int fileNumber, long line, byte[] bytes) throws IOException {
    add(owner, new Piled(fileNumber, line, bytes, 0, bytes.length));
  }

  private void add(String owner, Piled row) throws IOException {
    if (!owner.equals(lastOwner)) {
      lastOwner = owner;
      int hash = Hashing.murmur3_32_fixed(depth).hashUnencodedChars(owner).asInt();
      lastPile = Math.floorMod(hash, writers.length);
    }
    Writer writer = writers[lastPile];
    if (writer == null) {
      writer = new Writer(owner, files.get(lastPile / PILES_A_FILE));
      writers[lastPile] = writer;
    }
    writer.add(owner, row);
  }

  /** Passes on owners until none is left. Several threads may do so at once. */
  public void drain(Sink sink) throws IOException {
    awaitBlocks();
    for (int number = drained.getAndIncrement();
        number < writers.length;
        number = drained.getAndIncrement()) {
      Writer writer = writers[number];
      writers[number] = null;
      try {
        if (writer != null) {
          writer.drain(sink);
          writer.file.release();
        }
      } catch (IOException | RuntimeException failure) {
        drained.set(writers.length); // The other threads need not go on.
        throw failure;
      }
    }
  }

  @Override
  public void close() throws IOException {
    blocks.close();
    for (PileFile file : files) {
      file.close();
    }
  }

  /** Once a write has failed, no thread may go on without its block. */
  private synchronized void awaitBlocks() throws IOException {
    if (hasFailed) {
      throw new IOException("a temporary file could not be written");
    }
    hasFailed = true;
    blocks.finish();
    hasFailed = false;
  }

  private void write(Block block) throws IOException {
    block.pile.offsetsAndSizes.add(
        block.pile.file.append(block.compressed), block.compressed.length);
  }

  /**
   * A block is whole runs.
   *
   * <pre>
   * run = owner:text { length+1:varint file:varint lineDelta:zigzag bytes } 0:varint
   * </pre>
   */
  private static void forEachRun(byte[] rows, RunSink sink) throws IOException {
    for (var in = CodedInputStream.newInstance(rows); !in.isAtEnd(); ) {
      sink.accept(in.readString(), in.getTotalBytesRead());
      for (int length = in.readUInt32() - 1; length >= 0; length = in.readUInt32() - 1) {
        in.readUInt32();
        in.readSInt64();
        in.skipRawBytes(length);
      }
    }
  }

  private static List<Piled> rowsOfRuns(byte[] rows, IntArrayList starts) throws IOException {
    List<Piled> found = new ArrayList<>();
    for (int run = 0; run < starts.size(); run++) {
      int start = starts.get(run);
      var in = CodedInputStream.newInstance(rows, start, rows.length - start);
      long line = 0;
      for (int length = in.readUInt32() - 1; length >= 0; length = in.readUInt32() - 1) {
        int fileNumber = in.readUInt32();
        line += in.readSInt64();
        found.add(new Piled(fileNumber, line, rows, start + in.getTotalBytesRead(), length));
        in.skipRawBytes(length);
      }
    }
    return found;
  }

  /** One pile: full blocks in the file, and the last on the heap. */
  private final class Writer {
    private final ByteArrayOutputStream last = new ByteArrayOutputStream();
    private final CodedOutputStream out = CodedOutputStream.newInstance(last, 1024);
    private final LongArrayList offsetsAndSizes = new LongArrayList();
    private final String firstOwner;
    private final PileFile file;
    private @Nullable String runOwner;
    private long line;
    private boolean severalOwners;
    private long bytes;

    Writer(String firstOwner, PileFile file) {
      this.file = file;
      file.retain();
      this.firstOwner = firstOwner;
    }

    void add(String owner, Piled row) throws IOException {
      if (!owner.equals(runOwner)) {
        endRun();
        severalOwners = severalOwners || !owner.equals(firstOwner);
        out.writeStringNoTag(owner);
        runOwner = owner;
        line = 0;
      }
      out.writeUInt32NoTag(row.length + 1);
      out.writeUInt32NoTag(row.file);
      out.writeSInt64NoTag(row.line - line);
      line = row.line;
      out.writeRawBytes(row.pile, row.start, row.length);
      if (last.size() >= BLOCK_BYTES) {
        byte[] block = takeLast();
        blocks.add(block.length, () -> new Block(this, SHRINK.compress(block)));
      }
    }

    void drain(Sink sink) throws IOException {
      byte[] tail = takeLast();
      int count = offsetsAndSizes.size() / 2;
      if (bytes <= pileBytes || !severalOwners) {
        ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(bytes));
        for (int block = 0; block < count; block++) {
          all.put(read(block));
        }
        byte[] rows = all.put(tail).array();
        // One owner's rows become objects at a time, and are garbage before the collector meets
        // them.
        Map<String, IntArrayList> runs = new LinkedHashMap<>();
        forEachRun(
            rows,
            (owner, start) -> runs.computeIfAbsent(owner, _ -> new IntArrayList()).add(start));
        for (var owner : runs.entrySet()) {
          sink.accept(owner.getKey(), rowsOfRuns(rows, owner.getValue()));
        }
        return;
      }
      int parts = (int) Math.min(MAX_PILES, 2 * bytes / pileBytes + 1);
      try (var smaller = new Piles(pileBytes, depth + 1, parts)) {
        for (int block = 0; block <= count; block++) {
          byte[] rows = block < count ? read(block) : tail;
          forEachRun(
              rows,
              (owner, start) -> {
                for (Piled row : rowsOfRuns(rows, IntArrayList.from(start))) {
                  smaller.add(owner, row);
                }
              });
        }
        smaller.drain(sink);
      }
    }

    private void endRun() throws IOException {
      if (runOwner != null) {
        out.writeUInt32NoTag(0);
        runOwner = null;
      }
    }

    private byte[] takeLast() throws IOException {
      endRun();
      out.flush();
      byte[] block = last.toByteArray();
      last.reset();
      bytes += block.length;
      return block;
    }

    private byte[] read(int block) throws IOException {
      long offset = offsetsAndSizes.get(2 * block);
      return EXPAND.decompress(file.read(offset, (int) offsetsAndSizes.get(2 * block + 1)));
    }
  }
}
