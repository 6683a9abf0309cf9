package org.halvern.client;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.halvern.formats.PackedAnswer;
import org.halvern.model.NameList;
import org.halvern.model.NameTable;
import org.jspecify.annotations.Nullable;

/**
 * Reads an answer as it arrives. Its lists of patients are kept as plain bytes, behind read-only
 * nodes: as a tree, they would take several times as much.
 */
final class PackedJson {
  private PackedJson() {}

  /** From JSON or a {@link PackedAnswer}. The stream is left open. */
  static JsonNode readAnswer(InputStream body) throws IOException {
    var in = new PushbackInputStream(body);
    int first = in.read();
    if (first == PackedAnswer.FIRST_BYTE) {
      return unpack(PackedAnswer.read(in));
    } else if (first >= 0) {
      in.unread(first);
    }
    try (JsonParser json = ClientJson.MAPPER.createParser(in)) {
      return readAnswer(json.disable(JsonParser.Feature.AUTO_CLOSE_SOURCE));
    }
  }

  private static JsonNode unpack(PackedAnswer packed) throws IOException {
    ObjectNode answer =
        ClientJson.MAPPER.readValue(
            new ByteBufferBackedInputStream(packed.json()), ObjectNode.class);
    var members = new PackedMembers(packed.blocks());
    for (String field : List.of("members", "certainMembers")) {
      if (answer.has(field)) {
        answer.set(field, array(new View<>(members.size(), members::name)));
      }
    }
    if (answer.has("index")) {
      answer.set(
          "index",
          object(
              new View<>(members.size(), members::name),
              new View<>(members.size(), members::index)));
    }
    return answer;
  }

  private static JsonNode readAnswer(JsonParser json) throws IOException {
    if (json.nextToken() != JsonToken.START_OBJECT) {
      return MissingNode.getInstance();
    }
    ObjectNode answer = ClientJson.object();
    for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
      JsonToken start = json.nextToken();
      answer.set(
          field,
          switch (field) {
            case "members", "certainMembers" -> readTexts(json, start);
            case "index" -> readTextsByName(json, start);
            default -> ClientJson.MAPPER.<JsonNode>readTree(json);
          });
    }
    return answer;
  }

  /** A view of an array's texts. */
  static List<String> textsOf(JsonNode array) {
    return new View<>(array.size(), i -> array.get(i).asText());
  }

  private static JsonNode readTexts(JsonParser json, JsonToken start) throws IOException {
    expect(json, start, JsonToken.START_ARRAY);
    NameList texts = new NameList();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      addText(json, texts);
    }
    return array(new View<>(texts.size(), texts::get));
  }

  private static JsonNode readTextsByName(JsonParser json, JsonToken start) throws IOException {
    expect(json, start, JsonToken.START_OBJECT);
    NameList names = new NameList();
    NameList texts = new NameList();
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      names.add(name);
      json.nextToken();
      addText(json, texts);
    }
    return object(new View<>(names.size(), names::get), new View<>(texts.size(), texts::get));
  }

  private static JsonNode array(List<String> texts) {
    return new ArrayNode(
        JsonNodeFactory.instance, new View<>(texts.size(), i -> TextNode.valueOf(texts.get(i))));
  }

  private static JsonNode object(List<String> names, List<String> texts) {
    return new ObjectNode(JsonNodeFactory.instance, new TextsByName(names, texts));
  }

  private static void addText(JsonParser json, NameList texts) throws IOException {
    expect(json, json.currentToken(), JsonToken.VALUE_STRING);
    byte[] utf8 = json.getText().getBytes(UTF_8);
    texts.add(utf8, 0, utf8.length);
  }

  private static void expect(JsonParser json, JsonToken found, JsonToken expected)
      throws JsonParseException {
    if (found != expected) {
      throw new JsonParseException(json, "expected " + expected);
    }
  }

  private static final class View<T> extends AbstractList<T> implements RandomAccess {
    private final int size;
    private final IntFunction<T> items;

    View(int size, IntFunction<T> items) {
      this.size = size;
      this.items = items;
    }

    @Override
    public T get(int index) {
      return items.apply(Objects.checkIndex(index, size));
    }

    @Override
    public int size() {
      return size;
    }
  }

  private static final class TextsByName extends AbstractMap<String, JsonNode> {
    private final List<String> names;
    private final List<String> texts;

    /**
     * Making it takes longer than reading the answer, and most callers only go through them all.
     */
    private final Supplier<NameTable> numbers = Suppliers.memoize(this::numbered);

    TextsByName(List<String> names, List<String> texts) {
      this.names = names;
      this.texts = texts;
    }

    private NameTable numbered() {
      NameTable table = new NameTable();
      for (int number = 0; number < names.size(); number++) {
        checkState(table.intern(names.get(number)) == number, "a patient comes twice");
      }
      return table;
    }

    @Override
    public @Nullable JsonNode get(@Nullable Object key) {
      int number = key instanceof String name ? numbers.get().find(name) : NameTable.ABSENT;
      return number == NameTable.ABSENT ? null : TextNode.valueOf(texts.get(number));
    }

    @Override
    public Set<Map.Entry<String, JsonNode>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public Iterator<Map.Entry<String, JsonNode>> iterator() {
          return new View<Map.Entry<String, JsonNode>>(
                  size(), i -> Map.entry(names.get(i), TextNode.valueOf(texts.get(i))))
              .iterator();
        }

        @Override
        public int size() {
          return texts.size();
        }
      };
    }
  }
}
