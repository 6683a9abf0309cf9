package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.halvern.formats.atlas.AtlasDefinition;
import org.halvern.language.ParsedQuery;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.Test;

/** A translated definition reads as ATLAS prints it, and an edited one as what it has become. */
class AtlasReadingTest {
  private static final Path EXAMPLE = Path.of("../docs/example/atlas.json");

  /** Each changes what a text means, wherever it is made. */
  private static final List<Map.Entry<String, String>> EDITS =
      List.of(
          Map.entry("table=drug_exposure", "table=drug_era"),
          Map.entry("table=condition_occurrence", "table=observation"),
          Map.entry("table=observation_period", "table=death"),
          Map.entry("column=standard", "column=source"),
          Map.entry("\"standard_id\"", "\"source_id\""),
          Map.entry("\" IN ", "\" NOT IN "),
          Map.entry("\" NOT IN ", "\" IN "),
          Map.entry("\"yes\"", "\"no\""),
          Map.entry("\"*\" WITH", "\"A*\" WITH"),
          Map.entry("5 DAYS", "6 DAYS"),
          Map.entry("0 DAYS", "1 DAYS"),
          Map.entry("AFTER IT ", "AFTER ITS END "),
          Map.entry("ITS END", "IT"),
          Map.entry("ON OR BEFORE", "EVER BEFORE"),
          Map.entry("ENDING ", ""),
          Map.entry("WHOLLY ", ""),
          Map.entry("EVENTS OF ", ""),
          Map.entry("SINCE", "UNTIL"),
          Map.entry("SAME VISIT", "SAME SITE"),
          Map.entry(" IN THE SAME SPAN OF observed", ""));

  @Test
  void theExampleIsInTheWordsOfAtlas() throws IOException {
    String first = Files.readString(EXAMPLE).replace("Id\": 0}", "Id\": 0, \"First\": true}");
    assertThat(ParsedQuery.parse(translated(first)).reading())
        .startsWith(
            """
            Patients enter at the first exposure to celecoxib, with 365 days of observation before it
            An entry must then pass each of these:
              - "Bled within 30 days": at least 1 condition occurrence of bleed, starting between 1 day after and 30 days after it, in the same observation period
            Each entry begins a period:
            """)
        .contains("- celecoxib: \"OMOP:1118084\" with its descendants");
  }

  @Test
  void aSetKeepsEveryWordOfItsName() throws IOException {
    var definition = new ObjectMapper().readTree(EXAMPLE.toFile());
    ((ObjectNode) definition.at("/ConceptSets/0"))
        .put("name", "[Study] Drugs to treat Sjögren's syndrome, excluding steroids");
    assertThat(ParsedQuery.parse(translated(definition.toString())).reading())
        .contains("exposure to ‘study drugs to treat sjögren s syndrome excluding steroids’");
  }

  @Test
  void noEditOfItGoesUnread() throws IOException {
    assertThat(checkEdits(translated(Files.readString(EXAMPLE)), 1)).isGreaterThan(20);
  }

  @Test
  void theLibraryShowsNoTagsAndHidesNoEdit() throws IOException {
    Path library = AtlasLibraryTest.ATLAS.resolve("definitions.jsonl.gz");
    assumeTrue(Files.exists(library), "needs " + library);
    int edits = 0;
    for (String definition : AtlasLibraryTest.lines(library)) {
      String text = translated(definition);
      ParsedQuery query = ParsedQuery.parse(text);
      assertThat(query.reading() + query.outline()).doesNotContain("table=", "tag \"", "_id ");
      edits += checkEdits(text, 1 + text.length() / 200);
    }
    assertThat(edits).isGreaterThan(1000);
  }

  /** Makes one in so many of the possible edits, each alone. Returns how many gave a query. */
  private static int checkEdits(String translated, int oneIn) {
    String text =
        translated.replaceAll("CALLED \"([^\"]|\"\")*+\"", "CALLED \"x\"").replaceAll(" -- .*", "");
    String reading = ParsedQuery.parse(text).reading();
    var random = new Random(text.hashCode());
    int made = 0;
    for (var edit : EDITS) {
      String old = edit.getKey();
      for (int at = text.indexOf(old); at >= 0; at = text.indexOf(old, at + 1)) {
        if (random.nextInt(oneIn) == 0) {
          String edited =
              text.substring(0, at) + edit.getValue() + text.substring(at + old.length());
          try {
            assertThat(ParsedQuery.parse(edited).reading())
                .withFailMessage(
                    "%s is unread after %s", edit, text.substring(Math.max(0, at - 300), at))
                .isNotEqualTo(reading);
            made++;
          } catch (Refusal _) {
            // It is no query.
          }
        }
      }
    }
    return made;
  }

  private static String translated(String json) throws IOException {
    return new AtlasDefinition(new ObjectMapper().readTree(json)).queryByIds();
  }
}
