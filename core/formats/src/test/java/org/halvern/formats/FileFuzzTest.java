package org.halvern.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import org.halvern.formats.omop.OmopVocabulary;
import org.halvern.formats.vocabulary.VocabularyFile;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.testkit.Fuzzer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileFuzzTest {
  private static final byte[] EVENTS =
      """
      id,revision,deleted,patient,code,time,value,unit
      e1,1,false,p1,LOINC:1742-6,2024-02-20T10:00:00+01:00,1.5e2,U/L
      ,,,"p,""2",RXNORM:83367,2024-01-10,,
      e2,7,true,,,,,
      e3,,,Ménière,A,2024-03-31 02:30,-0.25,%
      """
          .getBytes(UTF_8);
  private static final byte[] CONCEPTS =
      "concept_id,vocabulary_id,concept_code,concept_name\n1,SNOMED,10,\"Bleed, upper\"\n2,RxNorm,a7,Drug\n3,,,\n"
          .getBytes(UTF_8);

  @TempDir Path folder;

  @Test
  void anEventFileGivesEventsThatCanBeWrittenAndReadAgainOrARefusal() throws Exception {
    Fuzzer.of(3000, Refusal.class)
        .decode(
            List.of(EVENTS, EVENTS, gzipped(EVENTS)),
            bytes -> {
              List<Event> events = read(new ByteArrayInputStream(bytes));
              ByteArrayOutputStream out = new ByteArrayOutputStream();
              try (EventFileWriter writer = new EventFileWriter(out)) {
                for (Event event : events) {
                  writer.write(event);
                }
              }
              assertThatCode(
                      () ->
                          assertThat(read(new ByteArrayInputStream(out.toByteArray())))
                              .isEqualTo(events))
                  .doesNotThrowAnyException();
            });
  }

  @Test
  void aRowThatUnpacksToGigabytesIsRefusedAfterAFewBytes() throws IOException {
    byte[] member = gzipped(new byte[1 << 20]);
    InputStream tenGigabytes =
        new ByteArrayInputStream(
            Bytes.concat(Collections.nCopies(10_000, member).toArray(byte[][]::new)));
    assertThatThrownBy(() -> read(tenGigabytes)).isInstanceOf(Refusal.class);
    assertThat(tenGigabytes.available()).isGreaterThan(9_000 * member.length);
  }

  @Test
  void omopTablesGiveAVocabularyOrARefusal() throws Exception {
    Fuzzer.of(1000, Refusal.class).decode(List.of(CONCEPTS, gzipped(CONCEPTS)), this::vocabulary);
  }

  @Test
  void aVocabularyThatPassesItsChecksCanBeReadThroughout() throws Exception {
    Fuzzer.of(1500, IOException.class)
        .decode(
            List.of(vocabulary(CONCEPTS)),
            bytes -> {
              Files.deleteIfExists(folder.resolve("v"));
              VocabularyFile file =
                  VocabularyFile.open(Files.write(folder.resolve("v"), resealed(bytes)));
              file.checkRecords();
              for (int place = 0; place < file.size(); place++) {
                String code = file.concept(place).code();
                assertThat(file.find(code)).isPresent();
                assertThat(file.descendants(code)).doesNotContainNull();
              }
            });
  }

  private byte[] vocabulary(byte[] concepts) throws IOException {
    Files.write(folder.resolve("concept.csv"), concepts);
    Files.writeString(
        folder.resolve("concept_ancestor.csv"),
        "ancestor_concept_id,descendant_concept_id\n1,2\n1,3\n2,9\n");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    OmopVocabulary.read(folder, Notation.DEFAULT, _ -> {}).vocabulary().writeTo(out);
    return out.toByteArray();
  }

  /** With a right checksum, so that the damage reaches the decoder behind it. */
  private static byte[] resealed(byte[] bytes) {
    int end = Math.max(0, bytes.length - Integer.BYTES);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, end);
    return ByteBuffer.allocate(end + Integer.BYTES)
        .put(bytes, 0, end)
        .putInt((int) checksum.getValue())
        .array();
  }

  private static List<Event> read(InputStream input) throws IOException {
    List<Event> events = new ArrayList<>();
    try (EventFileReader reader = new EventFileReader(input, "file", Notation.DEFAULT)) {
      reader.transferTo(events::add);
    }
    return events;
  }

  private static byte[] gzipped(byte[] bytes) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(out)) {
      gzip.write(bytes);
    }
    return out.toByteArray();
  }
}
