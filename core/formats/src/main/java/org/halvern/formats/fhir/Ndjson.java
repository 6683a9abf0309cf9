package org.halvern.formats.fhir;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.halvern.formats.Pipeline;
import org.halvern.formats.TextInput;
import org.halvern.formats.fhir.ResourceBatches.Batch;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a file of FHIR resources. Other threads parse and convert a few batches ahead. One
 * more takes the results, and the first fault, in the file's order.
 *
 * @param <T> what a resource becomes
 */
final class Ndjson<T> {
  /** More than for a table, since each resource is also trimmed. */
  private static final int WORKERS = Math.min(Runtime.getRuntime().availableProcessors(), 10);

  private static final int MAX_CHARS_AHEAD = 4 * WORKERS * ResourceBatches.BATCH_CHARS;

  private static final Pattern TYPE_NAME = Pattern.compile("([A-Z][a-z]{1,20}){1,6}");
  private static final ObjectReader JSON = new ObjectMapper().readerFor(JsonNode.class);

  interface Sink<T> {
    void accept(T result, long line) throws IOException;
  }

  /** Lines count from 0 at the start of their batch. */
  private record OnLine<V>(V value, int line) {}

  private record Parsed<T>(
      List<OnLine<T>> results, @Nullable OnLine<String> fault, int lineBreaks) {}

  private final Path file;
  private final BiPredicate<String, String> wanted;
  private final Function<JsonNode, T> conversion;
  private final Sink<T> sink;

  private long batchLine = 1;

  /**
   * @param wanted of a type and an element's name. The type is empty until it has been read
   * @param conversion called on many threads at once
   */
  Ndjson(
      Path file,
      BiPredicate<String, String> wanted,
      Function<JsonNode, T> conversion,
      Sink<T> sink) {
    this.file = file;
    this.wanted = wanted;
    this.conversion = conversion;
    this.sink = sink;
  }

  /** Reads every resource. No conversion is running once this has ended. */
  void read(Charset encoding) throws IOException {
    try (InputStream bytes = Files.newInputStream(file);
        var pipeline = new Pipeline<Parsed<T>>("parse", WORKERS, MAX_CHARS_AHEAD, this::take)) {
      IOException unreadable = addBatches(bytes, encoding, pipeline);
      pipeline.finish();
      if (unreadable != null) {
        throw bad(
            0,
            unreadable instanceof ResourceBatches.TooLong
                ? "expected a FHIR resource on each line, of at most %d characters"
                    .formatted(ResourceBatches.MAX_RESOURCE_CHARS)
                : TextInput.problem(unreadable, encoding, "JSON"));
      }
    }
  }

  /**
   * Returns why the rest cannot be read, which is reported only if nothing above it is at fault.
   */
  private @Nullable IOException addBatches(
      InputStream bytes, Charset encoding, Pipeline<Parsed<T>> pipeline) {
    try {
      var batches = new ResourceBatches(TextInput.open(bytes, encoding));
      for (Batch next = batches.next(); next != null; next = batches.next()) {
        Batch batch = next;
        pipeline.add(batch.length(), () -> parse(batch));
      }
      return null;
    } catch (IOException e) {
      return e;
    }
  }

  private void take(Parsed<T> parsed) throws IOException {
    for (OnLine<T> result : parsed.results) {
      sink.accept(result.value, batchLine + result.line);
    }
    if (parsed.fault != null) {
      throw bad(parsed.fault.line, parsed.fault.value);
    }
    batchLine += parsed.lineBreaks;
  }

  private Parsed<T> parse(Batch batch) throws IOException {
    List<OnLine<T>> results = new ArrayList<>();
    try (JsonParser parser = JSON.createParser(batch.text(), 0, batch.length())) {
      OnLine<String> fault = convertAll(parser, results);
      return new Parsed<>(results, fault, parser.currentLocation().getLineNr() - 1);
    }
  }

  /** Stops at the first fault, and returns it. */
  private @Nullable OnLine<String> convertAll(JsonParser parser, List<OnLine<T>> results)
      throws IOException {
    String goodType = null;
    int line = 0;
    try {
      while (parser.nextToken() != null) {
        line = tokenLine(parser);
        for (JsonNode resource : Bundles.open(resource(parser))) {
          String type = resource.path("resourceType").asText();
          if (!type.equals(goodType) && !TYPE_NAME.matcher(type).matches()) {
            return new OnLine<>(
                "expected a FHIR resource on each line, with a resourceType such as Patient", line);
          }
          goodType = type;
          results.add(new OnLine<>(conversion.apply(resource), line));
        }
      }
      return null;
    } catch (JsonProcessingException e) {
      // The library's message would quote the patient's data.
      return new OnLine<>("the JSON is malformed or cut short", Math.max(line, tokenLine(parser)));
    } catch (Refusal e) {
      return new OnLine<>(String.valueOf(e.getMessage()), line);
    }
  }

  private static int tokenLine(JsonParser parser) {
    return parser.currentTokenLocation().getLineNr() - 1;
  }

  /** Empty if the value at hand is no object. */
  private ObjectNode resource(JsonParser parser) throws IOException {
    ObjectNode resource = JsonNodeFactory.instance.objectNode();
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      return resource;
    }
    String type = "";
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      JsonToken value = parser.nextToken();
      if (field.equals("resourceType") || isOfBundle(type, field) || wanted.test(type, field)) {
        resource.set(
            field,
            value == JsonToken.VALUE_STRING
                ? resource.textNode(parser.getText())
                : JSON.readTree(parser));
        type = field.equals("resourceType") ? resource.path(field).asText() : type;
      } else {
        parser.skipChildren();
      }
    }
    return resource;
  }

  private static boolean isOfBundle(String type, String field) {
    return type.equals(Bundles.TYPE) || (type.isEmpty() && field.equals("entry"));
  }

  private Refusal bad(int lineInBatch, String problem) {
    return TextInput.refusal(file.toString(), batchLine + lineInBatch, 1, problem);
  }
}
