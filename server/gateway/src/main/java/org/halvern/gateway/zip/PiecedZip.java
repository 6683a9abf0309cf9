package org.halvern.gateway.zip;

import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipOutputStream;

/**
 * A zip file whose entries may consist of pieces that other threads have deflated. Deflate streams
 * that were flushed and not finished join into one. An entry has only pieces, or none.
 */
public final class PiecedZip extends ZipOutputStream {
  /** Some lines of CSV. */
  public static final class Piece {
    public final byte[] plain;
    private final byte[] deflated;

    public Piece(byte[] plain) {
      this.plain = plain;
      deflated = LineDeflater.deflate(plain);
    }
  }

  /** The zip takes an entry's sizes from its deflater, so this one counts the pieces as its own. */
  private static final class Bypassed extends Deflater {
    boolean isBypassed;
    long plainBytes;
    long deflatedBytes;

    Bypassed() {
      super(Deflater.BEST_SPEED, /* nowrap= */ true);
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

  public PiecedZip(OutputStream target) {
    super(target);
    def.end();
    def = deflater;
  }

  public void add(Piece piece) throws IOException {
    deflater.isBypassed = true;
    write(piece.plain); // For the checksum.
    out.write(piece.deflated);
    deflater.plainBytes += piece.plain.length;
    deflater.deflatedBytes += piece.deflated.length;
  }
}
