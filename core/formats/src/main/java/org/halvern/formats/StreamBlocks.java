package org.halvern.formats;

import com.google.common.primitives.Ints;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and checks an {@link EventStream}'s blocks. */
final class StreamBlocks {
  /**
   * @param decoder that of its writer
   */
  @SuppressWarnings("ArrayRecordComponent") // Handed over, and never compared.
  record Block(BlockDecoder decoder, byte[] bytes) {}

  private final DataInputStream input;
  private final CRC32C checksum = new CRC32C();
  private final List<BlockDecoder> decoders = new ArrayList<>(1);
  private int version;
  private boolean ended;

  StreamBlocks(InputStream input) {
    this.input = new DataInputStream(input);
  }

  boolean hasSeveralWriters() {
    return decoders.size() > 1;
  }

  /** Null at the end mark. */
  @Nullable Block next() throws IOException {
    if (ended) {
      return null;
    } else if (version == 0) {
      readHeader();
    }
    int head = input.readInt();
    int number = head >>> EventStream.WRITER_SHIFT;
    int length = head - (number << EventStream.WRITER_SHIFT);
    if (number > EventStream.MAX_MORE_WRITERS
        || length > EventStream.MAX_BLOCK_BYTES
        || (length == 0 && number != 0)) {
      throw new BadStream("a block has an impossible length");
    }
    byte[] block = new byte[length];
    input.readFully(block);
    checksum.update(Ints.toByteArray(head));
    checksum.update(block);
    if (input.readInt() != (int) checksum.getValue()) {
      throw new BadStream("a block fails its checksum");
    }

    ended = length == 0;
    while (decoders.size() <= number) {
      decoders.add(new BlockDecoder(version, decoders.size()));
    }
    return ended ? null : new Block(decoders.get(number), block);
  }

  private void readHeader() throws IOException {
    if (input.readInt() != EventStream.MAGIC) {
      throw new BadStream("it does not begin with HVEV");
    }
    version = input.readUnsignedByte();
    if (version < 1
        || (version > EventStream.VERSION && version != EventStream.VERSION_WITH_GUESSES)) {
      throw new BadStream("it has version " + version + ", and this is " + EventStream.VERSION);
    }
  }
}
