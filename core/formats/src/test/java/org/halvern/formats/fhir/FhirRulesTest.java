package org.halvern.formats.fhir;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.formats.Imported;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of {@code fhir-rules.txt}, which says how they are written. */
class FhirRulesTest {
  private static final ObjectMapper LENIENT =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES, JsonReadFeature.ALLOW_SINGLE_QUOTES)
          .build();

  @TempDir Path root;

  @TestFactory
  Stream<DynamicTest> eachExampleGivesItsEvents() throws IOException {
    String text = Files.readString(Path.of("src/test/resources/fhir-rules.txt"));
    return Splitter.on("\n\n")
        .splitToStream(text.strip())
        .skip(1)
        .map(example -> example.lines().toList())
        .map(lines -> dynamicTest(lines.getFirst(), () -> check(lines)));
  }

  @Test
  void encountersThatArePartsOfOneAreOneVisitAtOneSite() throws IOException {
    List<String> lines = new ArrayList<>();
    for (String part :
        List.of(
            "id:'bed',partOf:@Encounter/ward",
            "id:'ward',partOf:@Encounter/stay",
            "id:'other',partOf:@Encounter/stay")) {
      lines.add(
          json("Encounter{%s,subject:@Patient/p,period:{start:'2020-01-01'}}".formatted(part)));
    }
    lines.add(json("Observation{subject:@Patient/p,code:$1,encounter:@Encounter/bed}"));
    Files.write(root.resolve("a.ndjson"), lines);

    var sites = Imported.from(root).siteOfEvent();
    assertThat(sites.keySet()).hasSize(4).allMatch(event -> event.details().visit().equals("stay"));
    assertThat(sites.values().stream().distinct()).hasSize(1);
  }

  private void check(List<String> lines) throws IOException {
    Path folder = Files.createTempDirectory(root, "export");
    Path file = folder.resolve("a.ndjson");
    List<String> expected = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      if (line.startsWith("> ")) {
        expected.add(line.substring(2));
      } else if (line.startsWith("file ")) {
        file = folder.resolve(line.substring("file ".length()));
      } else {
        String before = Files.exists(file) ? Files.readString(file) : "";
        Files.writeString(file, before + json(line) + "\n");
      }
    }
    if (expected.getFirst().startsWith("refused: ")) {
      assertThat(refusalOf(folder)).as(lines.getFirst()).contains(expected.getFirst().substring(9));
    } else {
      Imported imported = Imported.from(folder);
      assertThat(imported.intake().declared().stops()).isEmpty();
      assertThat(imported.siteOfEvent().keySet().stream().map(Imported::shown))
          .as(lines.getFirst())
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private static String refusalOf(Path folder) throws IOException {
    try {
      return String.join("\n", Imported.from(folder).intake().declared().stops());
    } catch (Refusal refusal) {
      return refusal.getMessage();
    }
  }

  private static String json(String line) throws IOException {
    return LENIENT
        .readTree(
            line.replaceAll("([A-Z]\\w+)\\{", "{resourceType:'$1',")
                .replaceAll("@([^,\\]}]+)", "{reference:'$1'}")
                .replaceAll(
                    "\\$([\\w.-]+)", "{coding:[{system:'http://snomed.info/sct',code:'$1'}]}"))
        .toString();
  }
}
