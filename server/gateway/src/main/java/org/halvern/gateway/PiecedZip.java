package org.halvern.gateway;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.ZipOutputStream;

/**
 * A zip file whose entries may consist of pieces that other threads have deflated. Deflate streams
 * that were flushed and not finished join into one. An entry has only pieces, or none.
 */
final class PiecedZip extends ZipOutputStream {
  private static final int LEVEL = Deflater.BEST_SPEED;

  static final class Piece {
    final byte[] plain;
    private final ByteArrayOutputStream deflated;

    Piece(byte[] plain) throws IOException {
      this.plain = plain;
      deflated = new ByteArrayOutputStream(plain.length / 2);
      try (var deflater = new Deflater(LEVEL, /* nowrap= */ true)) {
        var stream = new DeflaterOutputStream(deflated, deflater, 1 << 16, /* syncFlush= */ true);
        stream.write(plain);
        stream.flush();
      }
    }
  }

  /** The zip takes an entry's sizes from its deflater, so this one counts the pieces as its own. */
  private static final class Bypassed extends Deflater {
    boolean isBypassed;
    long plainBytes;
    long deflatedBytes;

    Bypassed() {
      super(LEVEL, /* nowrap= */ true);
    }

    @Override
    public void setInput(byte[] input, int offset, int length) {
      if (!isBypassed) {
        super.setInput(input, offset, length);
      }
    }

    @Override
    public long getBytesRead() {
      return super.getBytesRead() + plainBytes;
    }

    @Override
    public long getBytesWritten() {
      return super.getBytesWritten() + deflatedBytes;
    }

    @Override
    public void reset() {
      super.reset();
      isBypassed = false;
      plainBytes = 0;
      deflatedBytes = 0;
    }
  }

  private final Bypassed deflater = new Bypassed();

  PiecedZip(OutputStream target) {
    super(target);
    def.end();
    def = deflater;
  }

  void add(Piece piece) throws IOException {
    deflater.isBypassed = true;
    write(piece.plain); // For the checksum.
    piece.deflated.writeTo(out);
    deflater.plainBytes += piece.plain.length;
    deflater.deflatedBytes += piece.deflated.size();
  }
}
