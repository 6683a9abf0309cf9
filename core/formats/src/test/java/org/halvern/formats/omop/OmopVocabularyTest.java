package org.halvern.formats.omop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.halvern.formats.Notation;
import org.halvern.formats.vocabulary.VocabularyBuilder;
import org.halvern.formats.vocabulary.VocabularyFile;
import org.halvern.formats.vocabulary.VocabularyFile.Concept;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OmopVocabularyTest {
  private static final String CONCEPTS =
      """
      Concept_ID,concept_name,vocabulary_id,concept_code
      3,"Bleed, upper",SNOMED,30
      1,Bleed,SNOMED,10
      -2,Ménière,RxNorm,a7 \s
      """;
  private static final String ANCESTORS =
      """
      ancestor_concept_id,descendant_concept_id
      1,1
      1,3
      1,99
      1,3
      99,-2
      """;

  @TempDir Path folder;

  private byte[] build(String concepts, String ancestors) throws IOException {
    Files.writeString(folder.resolve("CONCEPT.csv"), concepts);
    Files.writeString(folder.resolve("concept_ancestor.csv"), ancestors);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    OmopVocabulary.read(folder, Notation.DEFAULT, _ -> {}).vocabulary().writeTo(out);
    return out.toByteArray();
  }

  private VocabularyFile open(byte[] bytes) throws IOException {
    VocabularyFile file =
        VocabularyFile.open(Files.write(Files.createTempFile(folder, "v", null), bytes));
    file.checkRecords();
    return file;
  }

  @Test
  void descendantsAreTheRowsAsGivenAndUnlistedConceptsKeepTheirIds() throws IOException {
    VocabularyFile vocabulary = open(build(CONCEPTS, ANCESTORS));
    assertThat(vocabulary.descendants("SNOMED:10")).containsExactly("OMOP:99", "SNOMED:30");
    assertThat(vocabulary.descendants("OMOP:99")).containsExactly("RXNORM:a7");
    assertThat(vocabulary.descendants("SNOMED:1")).isEmpty();
    assertThat(vocabulary.find("RXNORM:a7")).contains(new Concept("RXNORM:a7", "Ménière", 0));
    assertThat(vocabulary.links()).isEqualTo(3);
  }

  @Test
  void lookingACodeUpReadsNoDescendantsOfAnother() throws IOException {
    var links = new StringBuilder(ANCESTORS);
    IntStream.range(1000, 11_000).forEach(id -> links.append("1,").append(id).append('\n'));
    byte[] bytes = build(CONCEPTS, links.toString());
    Path file = Files.write(folder.resolve("v"), bytes);
    VocabularyFile vocabulary = VocabularyFile.open(file);
    assertThat(vocabulary.descendants("SNOMED:10")).hasSize(10_002);

    bytes[new String(bytes, ISO_8859_1).indexOf("SNOMED:10") + 5000]++;
    Files.write(file, bytes, StandardOpenOption.WRITE);
    assertThat(vocabulary.find("SNOMED:10")).contains(new Concept("SNOMED:10", "Bleed", 10_002));
    assertThat(vocabulary.isDamaged()).isFalse();
    assertThatThrownBy(() -> vocabulary.descendants("SNOMED:10")).hasMessageContaining("damaged");
    assertThat(vocabulary.isDamaged()).isTrue();
  }

  @Test
  void athenasTabsInAnotherOrderGiveTheSameBytes() throws IOException {
    String tabs =
        """
        concept_code|concept_id|concept_name|vocabulary_id
        a7|-2|Ménière|RxNorm
        10|1|Bleed|SNOMED
        30|3|Bleed, upper|SNOMED
        """
            .replace('|', '\t')
            .replace("\n", "\r\n");
    assertThat(build(tabs, ANCESTORS.replace(',', '\t'))).isEqualTo(build(CONCEPTS, ANCESTORS));
    assertThat(open(build(tabs.replace("\tBleed\t", "\t\"5 inch\t"), ANCESTORS)).find("SNOMED:10"))
        .contains(new Concept("SNOMED:10", "\"5 inch", 2));
  }

  @Test
  void aBadRowIsNamed() {
    assertThatThrownBy(() -> build(CONCEPTS, ANCESTORS + "1,x\n"))
        .hasMessageEndingWith(
            "concept_ancestor.csv, line 7, column 2: descendant_concept_id must be a whole number");
    assertThatThrownBy(() -> build(CONCEPTS + "1,Other,SNOMED,11\n", ANCESTORS))
        .hasMessageEndingWith("line 5, column 1: concept 1 is both SNOMED:10 and SNOMED:11");
    assertThatThrownBy(() -> build(CONCEPTS + "4,Cut\n", ANCESTORS))
        .hasMessageContaining("line 5, column 3: the row has 2 fields");
    assertThatThrownBy(() -> build("", ANCESTORS)).hasMessageContaining("the file is empty");
  }

  @Test
  void theFormatIsPinned() throws IOException {
    VocabularyBuilder builder = new VocabularyBuilder();
    int child = builder.add("b", "");
    builder.link(builder.add("a", "A"), child);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    builder.writeTo(out);
    assertThat(HexFormat.of().formatHex(out.toByteArray(), 0, out.size() - 4))
        .isEqualTo(
            "48564f43 00000004 00000002 00000001 0161 0141 02 00 00 0101 0162 00 02 00 00 00 00000000 00000009 00000010"
                .replace(" ", ""));
  }

  @Test
  void ofSynonymsOnlyNewWordsAreKept() throws IOException {
    Files.writeString(
        folder.resolve("CONCEPT_SYNONYM.csv"),
        """
        concept_id\tconcept_synonym_name\tlanguage_concept_id
        1\tUpper GI Bleed\t4180186
        1\t"GI hémorragie\t4180190
        777\tUnlisted\t4180186
        """);
    VocabularyFile vocabulary = open(build(CONCEPTS, ANCESTORS));
    assertThat(vocabulary.concepts(0, vocabulary.size(), List.of("gi")))
        .containsExactly(new Concept("SNOMED:10", "Bleed", 2, "\"gi hémorragie upper gi"));
    assertThat(vocabulary.descendants("SNOMED:10")).containsExactly("OMOP:99", "SNOMED:30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "48564f43 00000001 00000002 00000001 0161 0141 01 01 0162 00 00 00000000 00000006 0000000a",
        "48564f43 00000003 00000002 00000001 0161 0141 02 00 00 0101 0162 00 02 00 00 00 00000000 00000009 00000010"
      })
  void earlierFormatsStillOpen(String hex) throws IOException {
    byte[] body = HexFormat.of().parseHex(hex.replace(" ", ""));
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    VocabularyFile old = open(Bytes.concat(body, Ints.toByteArray((int) checksum.getValue())));
    assertThat(old.descendants("a")).containsExactly("b");
    assertThat(old.find("a")).contains(new Concept("a", "A", 1));
  }

  @Test
  void underFollowsMappingsAndWhereNoDescendantIsListedChildren() throws IOException {
    String concepts =
        CONCEPTS + "10,,ICD10CM,K92\n11,,ICD10CM,K92.2\n12,,ICD10CM,K92.21\n13,,ICD10CM,Z1\n";
    Files.writeString(
        folder.resolve("concept_relationship.csv"),
        """
        concept_id_1,concept_id_2,relationship_id,invalid_reason
        11,3,Maps to,
        13,3,Maps to,D
        11,10,Is a,
        11,12,Subsumes,
        10,12,Is a,
        13,1,Has finding site,
        """);
    VocabularyFile vocabulary = open(build(concepts, ANCESTORS));
    assertThat(vocabulary.descendants("SNOMED:10"))
        .containsExactly("ICD10CM:K92.2", "OMOP:99", "SNOMED:30");
    assertThat(vocabulary.descendants("ICD10CM:K92"))
        .containsExactly("ICD10CM:K92.2", "ICD10CM:K92.21");
    assertThat(vocabulary.countDescendants("SNOMED:10", 3)).isEqualTo(3);
    assertThat(vocabulary.countDescendants("SNOMED:10", 2)).isGreaterThan(2);
    assertThat(vocabulary.isInHierarchy("ICD10CM:K92.21")).isTrue();
    assertThat(vocabulary.isInHierarchy("ICD10CM:Z1")).isFalse();
  }

  @Test
  void noDamagedFileFailsWithAnythingButAnIoException() throws IOException {
    byte[] good = build(CONCEPTS, ANCESTORS);
    for (int at = 0; at < good.length; at++) {
      byte[] cut = Arrays.copyOf(good, at);
      assertThatThrownBy(() -> open(cut)).isInstanceOf(IOException.class);
      byte[] flipped = good.clone();
      flipped[at] ^= (byte) 0x81;
      assertThatThrownBy(() -> open(flipped)).isInstanceOf(IOException.class);

      CRC32C checksum = new CRC32C();
      checksum.update(flipped, 0, good.length - 4);
      ByteBuffer.wrap(flipped).putInt(good.length - 4, (int) checksum.getValue());
      VocabularyFile resealed;
      try {
        resealed = open(flipped);
      } catch (IOException refused) {
        continue;
      }
      for (int place = 0; place < resealed.size(); place++) {
        Concept concept = resealed.concept(place);
        assertThat(resealed.descendants(concept.code())).hasSize(concept.descendants());
      }
    }
  }
}
