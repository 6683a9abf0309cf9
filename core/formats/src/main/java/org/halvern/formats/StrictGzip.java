package org.halvern.formats;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Unzips every member of a gzip file, and throws {@link ZipException} at whatever is not one. The
 * JDK's reader takes a damaged header after the first member for the end of the file.
 */
final class StrictGzip extends InputStream {
  private final InputStream zipped;
  private @Nullable InputStream members;

  private StrictGzip(InputStream zipped) {
    this.zipped = zipped;
  }

  static InputStream of(InputStream zipped) {
    return new StrictGzip(zipped);
  }

  @Override
  public int read() throws IOException {
    var one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      if (members == null) {
        members =
            GzipCompressorInputStream.builder()
                .setInputStream(zipped)
                .setDecompressConcatenated(true)
                .get();
      }
      return members.read(into, offset, length);
    } catch (IOException | IllegalArgumentException e) {
      // The library has no exception of its own for damage.
      var damage = new ZipException(e.getMessage());
      damage.addSuppressed(e);
      throw damage;
    }
  }

  @Override
  public void close() throws IOException {
    (members == null ? zipped : members).close();
  }
}
