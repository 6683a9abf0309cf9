package org.halvern.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.halvern.language.ParsedQuery;
import org.halvern.ledger.RequestKey;
import org.halvern.ledger.SavedDefinitions;
import org.halvern.model.Refusal;
import org.halvern.model.SavedDefinition;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;
import org.halvern.node.http.StreamedReply;
import org.halvern.node.work.MemoryBudget;

/** Saves, lists and shows definitions, for any token that may query. */
record DefinitionRoutes(
    Coordinator coordinator, SavedDefinitions definitions, MemoryBudget memory) {
  private static final int MAX_SEARCH_CHARS = 200;

  /** A page of the ledger's, which a slow reader keeps in memory: as bytes, and as text. */
  private static final long HEAP_PER_PAGE = 4L * SavedDefinition.MAX_BYTES;

  private static final long HEAP_PER_BRIEF_PAGE = 512 << 10;

  void addTo(HttpServer http) {
    http.post("/v1/definitions", Permission.COUNT, this::save);
    http.get("/v1/definitions?search&brief", Permission.COUNT, this::list);
    http.get("/v1/definitions/{definition}", Permission.COUNT, this::show);
  }

  private void save(Context request, Principal who) throws IOException {
    try (MemoryBudget.Account account = memory.openFor(who.name())) {
      JsonNode body = QueryRoute.read(request, account);
      QueryBody question = QueryBody.from(body, List.of("name", "query", "atlas"));
      String name =
          QueryBody.text(body, "name").orElseThrow(() -> QueryBody.bad("name", "is missing"));
      SavedDefinition.requireName(name);
      ParsedQuery query = coordinator.read(question, account);
      query.saved().requireRoomForTheirUser();
      Json.send(request, 200, definitions.save(name, query.text(), who, RequestKey.of(request)));
    }
  }

  private void show(Context request, Principal who) throws IOException {
    try (MemoryBudget.Account account = memory.openFor(who.name())) {
      account.charge(HEAP_PER_PAGE);
      String written = request.pathParam("definition");
      List<SavedDefinition> found = new ArrayList<>();
      definitions.find(SavedDefinition.Id.parse(written).stream().toList(), found::add);
      if (found.isEmpty()) {
        throw new Refusal(Refusal.Kind.NOT_FOUND, definitions.whyUnknown(written));
      }
      JsonNode body = describe(found.getFirst());
      StreamedReply.send(request, Json.CONTENT_TYPE, out -> Json.MAPPER.writeValue(out, body));
    }
  }

  private void list(Context request, Principal who) throws IOException {
    String search = Strings.nullToEmpty(request.queryParam("search"));
    String brief = Objects.requireNonNullElse(request.queryParam("brief"), "false");
    if (search.length() > MAX_SEARCH_CHARS) {
      throw QueryBody.bad("search", "has at most %d characters".formatted(MAX_SEARCH_CHARS));
    } else if (!List.of("true", "false").contains(brief)) {
      throw QueryBody.bad("brief", "must be true or false");
    }
    List<String> words =
        Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(search);
    boolean withTexts = brief.equals("false");
    try (MemoryBudget.Account account = memory.openFor(who.name())) {
      account.charge(withTexts ? HEAP_PER_PAGE : HEAP_PER_BRIEF_PAGE);
      Iterable<SavedDefinition> listed = definitions.list(words, withTexts);
      StreamedReply.send(
          request,
          Json.CONTENT_TYPE,
          out -> {
            // Closed only on success: closing would make a part of the list look whole.
            JsonGenerator json = Json.MAPPER.createGenerator(out);
            json.disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM).writeStartArray();
            for (SavedDefinition definition : listed) {
              json.writeTree(describe(definition));
            }
            json.writeEndArray();
            json.close();
          });
    }
  }

  private static JsonNode describe(SavedDefinition definition) {
    ObjectNode body = Json.MAPPER.valueToTree(definition.id());
    if (!definition.query().isEmpty()) {
      body.put("query", definition.query());
    }
    if (!definition.whoName().isEmpty()) {
      body.put("whoName", definition.whoName());
    }
    return body.put("who", definition.who()).put("time", definition.time().toString());
  }
}
