package org.halvern.formats.fhir;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.halvern.formats.BadField;
import org.halvern.formats.TextInput;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/** A file of FHIR resources, one after another, of which one at a time is in memory. */
final class Ndjson {
  /** Narratives and attachments can be huge, and hold no event. */
  private static final Set<String> UNUSED =
      Set.of("text", "meta", "content", "presentedForm", "photo");

  private static final Pattern TYPE_NAME = Pattern.compile("([A-Z][a-z]{1,20}){1,6}");
  private static final ObjectMapper JSON = new ObjectMapper();

  interface ResourceSink {
    void accept(JsonNode resource, long line) throws IOException;
  }

  private Ndjson() {}

  /**
   * Reads every resource.
   *
   * @param wanted of any other type, only {@code resourceType} is sure to be passed on
   */
  static void read(Path file, Charset encoding, Predicate<String> wanted, ResourceSink sink)
      throws IOException {
    try (InputStream bytes = Files.newInputStream(file);
        JsonParser parser = open(file, bytes, encoding)) {
      while (true) {
        JsonNode resource;
        long line = Math.max(1, parser.currentLocation().getLineNr());
        try {
          if (parser.nextToken() == null) {
            return;
          }
          line = parser.currentTokenLocation().getLineNr();
          resource = resource(parser, wanted);
        } catch (JsonProcessingException e) {
          // The library's message would quote the patient's data.
          throw bad(
              file,
              Math.max(line, parser.currentTokenLocation().getLineNr()),
              "the JSON is malformed or cut short");
        } catch (IOException e) {
          throw bad(file, line, TextInput.problem(e, encoding, "JSON"));
        }
        if (resource == null
            || !TYPE_NAME.matcher(resource.path("resourceType").asText()).matches()) {
          throw bad(
              file,
              line,
              "expected a FHIR resource on each line, with a resourceType such as Patient");
        }
        try {
          sink.accept(resource, line);
        } catch (BadField e) {
          throw bad(file, line, String.valueOf(e.getMessage()));
        }
      }
    }
  }

  private static JsonParser open(Path file, InputStream bytes, Charset encoding)
      throws IOException {
    try {
      return JSON.createParser(TextInput.open(bytes, encoding));
    } catch (IOException e) {
      throw bad(file, 1, TextInput.problem(e, encoding, "JSON"));
    }
  }

  private static @Nullable JsonNode resource(JsonParser parser, Predicate<String> wanted)
      throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      return null;
    }
    ObjectNode resource = JSON.createObjectNode();
    boolean keep = true;
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      parser.nextToken();
      if (keep && !UNUSED.contains(field)) {
        resource.set(field, JSON.readTree(parser));
        keep = !field.equals("resourceType") || wanted.test(resource.path(field).asText());
      } else {
        parser.skipChildren();
      }
    }
    return resource;
  }

  private static Refusal bad(Path file, long line, String problem) {
    return TextInput.refusal(file.toString(), line, 1, problem);
  }
}
