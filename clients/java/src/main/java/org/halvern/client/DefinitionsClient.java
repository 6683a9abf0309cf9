package org.halvern.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.UrlEscapers;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.halvern.model.DefinitionLibrary;
import org.halvern.model.Refusal;
import org.halvern.model.SavedDefinition;

/** Saves and reads the network's shared definitions. Any token that may query may do both. */
public final class DefinitionsClient implements DefinitionLibrary {
  private static final String PATH = "/v1/definitions";

  private final HalvernClient client;

  DefinitionsClient(HalvernClient client) {
    this.client = client;
  }

  /** Adds a version to the name, unless its newest has this text. */
  public SavedDefinition.Id save(String name, String query) {
    return idOf(client.callGateway("POST", PATH, Map.of("name", name, "query", query)));
  }

  /** The same for the query that an ATLAS definition becomes under the newest vocabulary. */
  public SavedDefinition.Id saveAtlas(String name, JsonNode atlas) {
    return idOf(client.callGateway("POST", PATH, Map.of("name", name, "atlas", atlas)));
  }

  /** Takes a name with its version, such as {@code diabetes@2}. */
  public SavedDefinition get(String id) {
    if (!SavedDefinition.isName(id.split("@", 2)[0])) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, whyUnknown(id));
    }
    String path = PATH + "/" + UrlEscapers.urlPathSegmentEscaper().escape(id);
    return decode(client.callGateway("GET", path, null));
  }

  /**
   * Every version whose name, author or text has all words of the search, in order of name and from
   * the newest version back.
   */
  public List<SavedDefinition> list(String search) {
    return list(search, /* brief= */ false);
  }

  private List<SavedDefinition> list(String search, boolean brief) {
    String path = PATH + "?brief=" + brief + "&search=" + URLEncoder.encode(search, UTF_8);
    return client
        .callGateway("GET", path, null)
        .valueStream()
        .map(DefinitionsClient::decode)
        .toList();
  }

  /** As {@link #list(String)}, but each query is empty. */
  public List<SavedDefinition> listBriefly(String search) {
    return list(search, /* brief= */ true);
  }

  @Override
  public void find(List<SavedDefinition.Id> ids, Consumer<SavedDefinition> found) {
    for (SavedDefinition.Id id : ids) {
      try {
        found.accept(get(id.toString()));
      } catch (Refusal refusal) {
        if (refusal.kind() != Refusal.Kind.NOT_FOUND) {
          throw refusal;
        }
      }
    }
  }

  @Override
  public Optional<SavedDefinition.Id> newest(String name) {
    return listBriefly(name + "@").stream()
        .map(SavedDefinition::id)
        .filter(id -> id.name().equals(name))
        .findFirst();
  }

  private static SavedDefinition.Id idOf(JsonNode body) {
    return new SavedDefinition.Id(
        body.required("name").asText(), body.required("version").asLong());
  }

  private static SavedDefinition decode(JsonNode body) {
    return new SavedDefinition(
        idOf(body),
        body.path("query").asText(),
        body.required("who").asText(),
        body.path("whoName").asText(),
        Instant.parse(body.required("time").asText()));
  }
}
