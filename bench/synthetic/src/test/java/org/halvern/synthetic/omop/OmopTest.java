package org.halvern.synthetic.omop;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.DataSet;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Intake;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.omop.OmopVocabulary;
import org.halvern.model.Event;
import org.halvern.model.Qualifiers;
import org.halvern.model.Refusal;
import org.halvern.synthetic.Shape;
import org.halvern.synthetic.Workload;
import org.halvern.synthetic.Write;
import org.halvern.synthetic.WriteStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OmopTest {
  private static final Path EXAMPLE = Path.of("../../docs/example/atlas.json");
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final int PATIENTS = 40;
  private static final int[] EVERYONE = IntStream.range(0, PATIENTS).toArray();

  @TempDir Path folder;

  private static OmopPopulation population(long seed, int patients) throws IOException {
    return new OmopPopulation(new OmopRecipe(seed, SITES, patients, 3000), Library.read(EXAMPLE));
  }

  @Test
  void theFilesLoadAsTheEventsThatAreMadeAgainForChecking() throws IOException {
    var files = new OmopFolder(folder);
    var recipe = new OmopRecipe(1, SITES, PATIENTS, 3000);
    long rows = files.write(recipe, EXAMPLE, SITES, _ -> {});
    assertThat(rows / PATIENTS).isBetween(300L, 1000L);
    assertThat(files.recipe()).isEqualTo(recipe);
    assertThat(
            OmopVocabulary.read(files.vocabulary(), Notation.DEFAULT, _ -> {}).unlistedConcepts())
        .isZero();

    var remade = new OmopPopulation(files.recipe(), files.library()).fragmentsOf(EVERYONE);
    for (String site : SITES) {
      List<Event> loaded = Collections.synchronizedList(new ArrayList<>());
      try (RowStore kept = RowStore.scratch()) {
        var intake =
            new Intake(
                List.of(List.of(ImportedRows.storing(loaded::add))),
                ImportedRows.TERMS,
                kept,
                () -> {});
        DataSet.inFolder(files.site(site), files.vocabulary()).read(Notation.DEFAULT, intake);
      }
      List<Event> expected =
          IntStream.of(EVERYONE)
              .mapToObj(patient -> remade.apply(patient).getOrDefault(site, List.of()))
              .flatMap(List::stream)
              .toList();
      assertThat(HashMultiset.create(loaded).equals(HashMultiset.create(expected))).isTrue();
      assertThat(loaded.stream().map(Event::code).collect(toSet()))
          .contains(Qualifiers.ERA + "RXNORM:140587", "SNOMED:74474003")
          .noneMatch(code -> code.startsWith("OMOP:"));
    }
    assertThat(IntStream.of(EVERYONE).filter(patient -> remade.apply(patient).size() > 1).count())
        .isBetween(PATIENTS / 4L, PATIENTS * 3 / 4L);
  }

  @Test
  void aPatientDependsOnlyOnTheSeedAndTheirNumber() throws IOException {
    Set<Event> alone = eventsOf(population(1, 8).fragmentsOf(new int[] {7}).apply(7));
    assertThat(alone)
        .isEqualTo(eventsOf(population(1, 1_000_000_000).fragmentsOf(EVERYONE).apply(7)))
        .isNotEqualTo(eventsOf(population(2, 8).fragmentsOf(new int[] {7}).apply(7)));
  }

  @Test
  void aChronicPatientHasAbout200000Rows() throws IOException {
    var maker = new OmopRows(new OmopRecipe(1, SITES, 10_000, 3000), Library.read(EXAMPLE));
    int[] rows = {0};
    for (int site = 0; site < SITES.size(); site++) {
      maker.write(site, maker.outlines().chronicPatients()[0], (_, _) -> rows[0]++);
    }
    assertThat(rows[0]).isBetween(150_000, 250_000);
  }

  @Test
  void aWriteIsTheSameAloneAndCorrectsOnlyLoadedEvents() throws IOException {
    OmopPopulation population = population(1, PATIENTS);
    var fragments = population.fragmentsOf(EVERYONE);
    WriteStream stream = population.writes(PATIENTS, 5);
    int corrections = 0;
    for (long number = 0; number < 200; number++) {
      Write write = stream.write(number);
      if (number % 25 == 0) {
        assertThat(stream.writesOf(List.of(number)).apply(number)).isEqualTo(write);
      }
      var part = write.parts().entrySet().iterator().next();
      Set<String> loaded =
          fragments.apply(stream.subject(number)).getOrDefault(part.getKey(), List.of()).stream()
              .map(Event::id)
              .collect(toSet());
      assertThat(part.getValue())
          .isNotEmpty()
          .allMatch(event -> loaded.contains(event.id()) == (event.revision() > 1))
          .allMatch(event -> event.deleted() || event.details().tags().containsKey("table"));
      corrections += part.getValue().getFirst().revision() > 1 ? 1 : 0;
    }
    assertThat(corrections).isBetween(40, 50);
  }

  @Test
  void aThirdOfALibraryIsKeptBackAndNoDefinitionComesTwiceBeforeAllHave() throws IOException {
    Path file = Files.writeString(folder.resolve("nine"), Files.readString(EXAMPLE).repeat(9));
    Library library = Library.read(file);
    assertThat(library.shapes(true)).extracting(Shape::name).containsExactly("3", "6", "9");
    var workload = new Workload(1, library.shapes(false));
    assertThat(Stream.generate(workload::next).limit(6).map(query -> query.shape().name()))
        .containsExactlyInAnyOrder("1", "2", "4", "5", "7", "8");
  }

  @Test
  void aFileThatIsNoLibraryIsRefusedWithTheCause() {
    String numbered = "{\"id\": 5, \"expression\": {\"PrimaryCriteria\": {}}}\n";
    Map.of(
            "",
            "no definition",
            "{}",
            "entry 1 is no ATLAS",
            numbered + "{",
            "entry 2 is not JSON",
            numbered + numbered,
            "have the id 5")
        .forEach(
            (text, cause) ->
                assertThatThrownBy(() -> Library.read(Files.writeString(folder.resolve("x"), text)))
                    .isInstanceOf(Refusal.class)
                    .hasMessageContaining(cause));
  }

  private static Set<Event> eventsOf(Map<String, List<Event>> fragments) {
    return fragments.values().stream().flatMap(List::stream).collect(toSet());
  }
}
