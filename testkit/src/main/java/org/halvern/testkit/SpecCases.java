package org.halvern.testkit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.halvern.model.Event;

/**
 * A file of worked cases.
 *
 * @param errors texts that are refused whatever is stored
 * @param mixedUnits cases whose query is refused because of their events' units
 */
public record SpecCases(List<SpecCase> cases, List<String> errors, List<SpecCase> mixedUnits) {
  /** The core language. */
  public static SpecCases conformance() {
    return load("conformance.json");
  }

  /** The study extensions, index dates and attrition. */
  public static SpecCases extensions() {
    return load("extensions.json");
  }

  /** The cases of both files, as a source for parameterized tests. */
  public static Stream<SpecCase> all() {
    return Stream.concat(conformance().cases().stream(), extensions().cases().stream());
  }

  private static SpecCases load(String resource) {
    try (InputStream in = Objects.requireNonNull(SpecCases.class.getResourceAsStream(resource))) {
      JsonNode file = new ObjectMapper().readTree(in);
      return new SpecCases(
          list(file.required("cases"), SpecCases::specCase),
          list(file.required("errors"), JsonNode::asText),
          list(file.path("mixedUnits"), SpecCases::specCase));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static SpecCase specCase(JsonNode json) {
    return new SpecCase(
        json.required("name").asText(),
        json.required("query").asText(),
        list(json.required("events"), SpecCases::event),
        map(json.path("vocabulary"), codes -> list(codes, JsonNode::asText)),
        new LinkedHashSet<>(list(json.path("members"), JsonNode::asText)),
        map(json.path("index"), SpecCases::time),
        list(json.path("attrition"), JsonNode::asInt));
  }

  private static SiteEvent event(JsonNode json) {
    return new SiteEvent(
        json.required("site").asText(),
        new Event(
            json.required("id").asText(),
            1,
            false,
            json.required("patient").asText(),
            json.required("code").asText(),
            time(json.required("time")),
            json.path("value").asDouble(Double.NaN),
            json.path("unit").asText("")));
  }

  private static long time(JsonNode json) {
    return Instant.parse(json.asText()).getEpochSecond();
  }

  private static <T> List<T> list(JsonNode array, Function<JsonNode, T> read) {
    return array.valueStream().map(read).toList();
  }

  private static <T> Map<String, T> map(JsonNode object, Function<JsonNode, T> read) {
    Map<String, T> map = new TreeMap<>();
    object.forEachEntry((key, value) -> map.put(key, read.apply(value)));
    return map;
  }
}
