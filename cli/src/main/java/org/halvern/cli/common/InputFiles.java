package org.halvern.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.halvern.model.Refusal;

/** Checks of files that the user names. */
public final class InputFiles {
  private InputFiles() {}

  public static Path requireReadable(Path file) {
    if (!Files.exists(file)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + ": no such file");
    } else if (Files.isDirectory(file)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + " is a folder, not a file");
    } else if (!Files.isReadable(file)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + ": permission denied");
    }
    return file;
  }

  public static String text(Path file, byte[] content) {
    return text(file, content, UTF_8, "");
  }

  /**
   * The text of a small file, without the byte order mark that Windows editors add.
   *
   * @param remedy ends the message, if the file has another encoding
   */
  public static String text(Path file, byte[] content, Charset encoding, String remedy) {
    try {
      String text = encoding.newDecoder().decode(ByteBuffer.wrap(content)).toString();
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, file + " is not " + encoding + " text" + remedy);
    }
  }
}
