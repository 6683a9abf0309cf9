package org.halvern.formats;

import com.google.common.base.Throwables;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.halvern.model.Refusal;

/** A text file as people keep it: perhaps gzipped, perhaps with a byte order mark. */
public final class TextInput {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private TextInput() {}

  /** Reading throws {@link CharacterCodingException} on text in another encoding. */
  public static BufferedReader open(InputStream input, Charset encoding) throws IOException {
    BufferedReader text =
        new BufferedReader(new InputStreamReader(decompressed(input), encoding.newDecoder()));
    text.mark(1);
    if (text.read() != BYTE_ORDER_MARK) {
      text.reset();
    }
    return text;
  }

  /** Words a failure that lies in the file, and throws any other. */
  public static String problem(Exception failure, Charset encoding, String format)
      throws IOException {
    return switch (Throwables.getRootCause(failure)) {
      case CharacterCodingException _ ->
          "the text from here on is not all %s; name its encoding, as in --encoding windows-1252 or --encoding utf-16, or save the file as UTF-8"
              .formatted(encoding);
      case ZipException _, EOFException _ -> "the gzip data is damaged or cut short";
      case IOException io -> throw io;
      case Throwable other -> "the row is not valid " + format + ": " + other.getMessage();
    };
  }

  /** Lines and columns count from 1. */
  public static Refusal refusal(String file, long line, int column, String problem) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        file + ", line " + line + ", column " + column + ": " + problem,
        new Refusal.Place(line, column));
  }

  /** The bytes, unzipped if they are gzipped. */
  public static InputStream decompressed(InputStream input) throws IOException {
    InputStream buffered = new BufferedInputStream(input, BUFFER_BYTES);
    buffered.mark(2);
    int magic = buffered.read() | buffered.read() << 8;
    buffered.reset();
    return magic == GZIPInputStream.GZIP_MAGIC ? StrictGzip.of(buffered) : buffered;
  }
}
