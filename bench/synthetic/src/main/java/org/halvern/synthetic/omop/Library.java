package org.halvern.synthetic.omop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.formats.TextInput;
import org.halvern.formats.atlas.AtlasDefinition;
import org.halvern.model.Refusal;
import org.halvern.synthetic.QueryClass;
import org.halvern.synthetic.Shape;

/** ATLAS cohort definitions, such as those of OHDSI's PhenotypeLibrary. */
public record Library(List<Definition> definitions) {
  /** One definition, with its JSON as ATLAS exports it. */
  public record Definition(long id, String name, JsonNode expression) {
    /** The same third in every release of a library. It is for final figures only. */
    public boolean isKeptBack() {
      return id % 3 == 0;
    }
  }

  /**
   * Reads JSON objects one after another, plain or gzipped. Each is a definition, or has an id, a
   * name and the definition as its expression. One with no id is numbered by its place, from 1.
   */
  public static Library read(Path file) throws IOException {
    List<Definition> definitions = new ArrayList<>();
    Set<Long> ids = new HashSet<>();
    try (var text = TextInput.open(Files.newInputStream(file), UTF_8);
        var values = new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(text)) {
      while (values.hasNextValue()) {
        JsonNode value = values.nextValue();
        int place = definitions.size() + 1;
        long id = value.path("id").asLong(place);
        JsonNode expression = new AtlasDefinition(value).json();
        if (!expression.has("PrimaryCriteria")) {
          throw bad(file, "entry " + place + " is no ATLAS cohort definition");
        } else if (!ids.add(id)) {
          throw bad(file, "two definitions have the id " + id);
        }
        definitions.add(new Definition(id, value.path("name").asText(), expression));
      }
    } catch (JacksonException e) {
      throw bad(file, "entry " + (definitions.size() + 1) + " is not JSON");
    }
    if (definitions.isEmpty()) {
      throw bad(file, "there is no definition");
    }
    return new Library(definitions);
  }

  /** Each definition is a shape of query, named by its id. */
  public List<Shape> shapes(boolean keptBack) {
    return definitions.stream()
        .filter(definition -> definition.isKeptBack() == keptBack)
        .map(d -> new Shape(Long.toString(d.id), QueryClass.EVERYDAY, 1, d.name, d.expression))
        .toList();
  }

  private static Refusal bad(Path file, String problem) {
    return new Refusal(Refusal.Kind.BAD_INPUT, file + ": " + problem);
  }
}
