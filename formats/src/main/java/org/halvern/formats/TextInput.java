package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.zip.GZIPInputStream;

/** A text file as people keep it: UTF-8, perhaps gzipped, perhaps with a byte order mark. */
public final class TextInput {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private TextInput() {}

  /** Reading throws {@link java.nio.charset.CharacterCodingException} on anything but UTF-8. */
  public static BufferedReader open(InputStream input) throws IOException {
    BufferedReader text =
        new BufferedReader(new InputStreamReader(decompressed(input), UTF_8.newDecoder()));
    text.mark(1);
    if (text.read() != BYTE_ORDER_MARK) {
      text.reset();
    }
    return text;
  }

  private static InputStream decompressed(InputStream input) throws IOException {
    InputStream buffered = new BufferedInputStream(input, BUFFER_BYTES);
    buffered.mark(2);
    int magic = buffered.read() | buffered.read() << 8;
    buffered.reset();
    return magic == GZIPInputStream.GZIP_MAGIC
        ? new GZIPInputStream(buffered, BUFFER_BYTES)
        : buffered;
  }
}
