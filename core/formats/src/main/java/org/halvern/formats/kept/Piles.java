package org.halvern.formats.kept;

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
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;
import org.halvern.formats.Pipeline;
import org.halvern.formats.dataset.Spool;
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

  private interface RowSink {
    void accept(String owner, Piled row) throws IOException;
  }

  /** The most of a pile that a thread holds, unless it is one owner's. */
  static final int PILE_BYTES = 1 << 22;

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

  private final int depth;
  private final @Nullable Writer[] writers;

  private final AtomicInteger drained = new AtomicInteger();
  private @Nullable FileChannel file;
  private String lastOwner = "";
  private int lastPile;
  private boolean hasFailed;

  public Piles() {
    this(0, MAX_PILES);
  }

  private Piles(int depth, int count) {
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
      writer = new Writer(owner);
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
      if (writer != null) {
        writer.drain(sink);
      }
    }
  }

  @Override
  public void close() throws IOException {
    blocks.close();
    if (file != null) {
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
    ByteBuffer bytes = ByteBuffer.wrap(block.compressed);
    block.pile.offsetsAndSizes.add(file().position(), bytes.remaining());
    while (bytes.hasRemaining()) {
      file().write(bytes);
    }
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      file = Spool.scratchFile();
    }
    return file;
  }

  private static void forEachRow(byte[] rows, RowSink sink) throws IOException {
    for (var in = CodedInputStream.newInstance(rows); !in.isAtEnd(); ) {
      String owner = in.readString();
      int fileNumber = in.readUInt32();
      long line = in.readUInt64();
      int length = in.readUInt32();
      sink.accept(owner, new Piled(fileNumber, line, rows, in.getTotalBytesRead(), length));
      in.skipRawBytes(length);
    }
  }

  /** One pile: full blocks in the file, and the last on the heap. */
  private final class Writer {
    private final ByteArrayOutputStream last = new ByteArrayOutputStream();
    private final CodedOutputStream out = CodedOutputStream.newInstance(last, 1024);
    private final LongArrayList offsetsAndSizes = new LongArrayList();
    private final String firstOwner;
    private boolean severalOwners;
    private long bytes;

    Writer(String firstOwner) {
      this.firstOwner = firstOwner;
    }

    void add(String owner, Piled row) throws IOException {
      severalOwners = severalOwners || !owner.equals(firstOwner);
      out.writeStringNoTag(owner);
      out.writeUInt32NoTag(row.file);
      out.writeUInt64NoTag(row.line);
      out.writeUInt32NoTag(row.length);
      out.writeRawBytes(row.pile, row.start, row.length);
      if (last.size() >= BLOCK_BYTES) {
        byte[] block = takeLast();
        blocks.add(block.length, () -> new Block(this, SHRINK.compress(block)));
      }
    }

    void drain(Sink sink) throws IOException {
      byte[] tail = takeLast();
      int count = offsetsAndSizes.size() / 2;
      if (bytes <= PILE_BYTES || !severalOwners) {
        ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(bytes));
        for (int block = 0; block < count; block++) {
          all.put(read(block));
        }
        Map<String, List<Piled>> owners = new LinkedHashMap<>();
        forEachRow(
            all.put(tail).array(),
            (owner, row) -> owners.computeIfAbsent(owner, _ -> new ArrayList<>()).add(row));
        for (var owner : owners.entrySet()) {
          sink.accept(owner.getKey(), owner.getValue());
        }
        return;
      }
      int parts = (int) Math.min(MAX_PILES, 2 * bytes / PILE_BYTES + 1);
      try (var smaller = new Piles(depth + 1, parts)) {
        for (int block = 0; block <= count; block++) {
          forEachRow(block < count ? read(block) : tail, smaller::add);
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
      return EXPAND.decompress(buffer.array());
    }
  }
}
