package org.halvern.gateway.zip;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PiecedZipTest {
  @Test
  void piecesReadAsOneEntryByTheIndexAndInOrder(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("a.zip");
    var whole = new StringBuilder();
    try (var zip = new PiecedZip(Files.newOutputStream(file))) {
      zip.putNextEntry(new ZipEntry("pieces"));
      for (int piece = 0; piece < 20; piece++) {
        String text = ("é" + piece).repeat(piece * piece * 500);
        whole.append(text);
        zip.add(new PiecedZip.Piece(text.getBytes(UTF_8)));
      }
      zip.putNextEntry(new ZipEntry("plain"));
      zip.write("after".getBytes(UTF_8));
    }

    // This reader checks each entry's sizes and checksum.
    try (var zip = new ZipInputStream(Files.newInputStream(file))) {
      zip.getNextEntry();
      assertThat(zip.readAllBytes()).asString(UTF_8).isEqualTo(whole.toString());
      zip.getNextEntry();
      assertThat(zip.readAllBytes()).asString(UTF_8).isEqualTo("after");
    }
    try (var zip = new ZipFile(file.toFile())) {
      assertThat(zip.getInputStream(zip.getEntry("plain"))).hasContent("after");
    }
  }
}
