package org.halvern.formats;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.halvern.model.columns.NameColumn;
import org.halvern.model.columns.NumberColumn;

/**
 * An answer whose lists of patients are columns, in a third of the bytes of JSON.
 *
 * <p>After {@link #FIRST_BYTE} come frames, each behind its length in four bytes. The first is the
 * JSON, with its lists left empty. Then each block has two: a {@link NameColumn}, and a {@link
 * NumberColumn} of index instants, or nothing if none were asked for. An empty frame ends it.
 */
public record PackedAnswer(ByteBuffer json, List<Block> blocks) {
  /** A client that accepts this may still get JSON. */
  public static final String MEDIA_TYPE = "application/vnd.halvern.answer.v1";

  /** No text starts so. */
  public static final int FIRST_BYTE = 0x81;

  @SuppressWarnings("ArrayRecordComponent") // Blocks are never compared.
  public record Block(NameColumn names, long[] indexes) {}

  /** Writes one. It neither flushes nor closes its stream. */
  public static final class Writer {
    private final DataOutputStream out;

    public Writer(OutputStream target, byte[] json) throws IOException {
      out = new DataOutputStream(target);
      out.write(FIRST_BYTE);
      frame(ByteBuffer.wrap(json));
    }

    public void block(ByteBuffer names, ByteBuffer indexes) throws IOException {
      frame(names);
      frame(indexes);
    }

    public void end() throws IOException {
      out.writeInt(0);
    }

    private void frame(ByteBuffer bytes) throws IOException {
      out.writeInt(bytes.remaining());
      out.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    }
  }

  /** Reads what follows the first byte. */
  public static PackedAnswer read(InputStream source) throws IOException {
    var in = new DataInputStream(source);
    try {
      ByteBuffer json = frame(in);
      List<Block> blocks = new ArrayList<>();
      for (ByteBuffer packed = frame(in); packed.hasRemaining(); packed = frame(in)) {
        NameColumn names = NameColumn.unpack(packed);
        ByteBuffer indexes = frame(in);
        blocks.add(
            new Block(
                names,
                indexes.hasRemaining() ? NumberColumn.unpack(indexes, names.size()) : new long[0]));
      }
      return new PackedAnswer(json, blocks);
    } catch (IllegalArgumentException e) {
      throw new IOException("the answer is damaged", e);
    }
  }

  private static ByteBuffer frame(DataInputStream in) throws IOException {
    int length = in.readInt();
    byte[] bytes = in.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException("the answer ends early");
    }
    return ByteBuffer.wrap(bytes);
  }
}
