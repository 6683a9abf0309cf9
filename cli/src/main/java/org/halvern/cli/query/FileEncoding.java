package org.halvern.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.nio.file.Path;
import org.halvern.cli.common.InputFiles;
import picocli.CommandLine.Option;

/** The option {@code --encoding}, for the file of a query or an ATLAS definition. */
final class FileEncoding {
  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "The file's encoding, such as windows-1252 or utf-16 (default: UTF-8).")
  private Charset encoding = UTF_8;

  String text(Path file, byte[] content) {
    return InputFiles.text(
        file,
        content,
        encoding,
        "; name its encoding, as in --encoding windows-1252, or save it as UTF-8");
  }
}
