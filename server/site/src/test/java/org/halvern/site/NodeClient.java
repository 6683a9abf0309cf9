package org.halvern.site;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.halvern.formats.EventStream;
import org.halvern.formats.source.LoadOrder;
import org.halvern.model.Event;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;

/** Plain HTTP to one node. Unlike the product's client, it never retries and never fails over. */
record NodeClient(HttpClient http, URI url, String token) {
  /** An answer, with its body in Latin-1 so that it keeps every byte. */
  record Reply(int status, HttpHeaders headers, String latin1) {
    byte[] bytes() {
      return latin1.getBytes(ISO_8859_1);
    }

    JsonNode json() {
      try {
        return Json.MAPPER.readTree(bytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Reply expect(int expected) {
      assertThat(status).as(() -> latin1).isEqualTo(expected);
      return this;
    }

    long version() {
      return expect(200).json().required("version").asLong();
    }

    String error() {
      return json().required("error").asText();
    }

    List<Event> events() {
      return EventStream.decode(expect(200).bytes());
    }

    String header(String name) {
      return headers.firstValue(name).orElseThrow();
    }
  }

  Reply write(Event... events) {
    return write(List.of(events));
  }

  Reply write(List<Event> events) {
    return send("POST", "/v1/events", body(events).toString());
  }

  Reply part(String correctionId, List<String> sites, Event... events) {
    ObjectNode body = body(List.of(events));
    sites.forEach(body.putObject("correction").put("id", correctionId).putArray("sites")::add);
    return send("POST", "/v1/events", body.toString());
  }

  Reply withdraw(String correctionId) {
    return send("DELETE", "/v1/corrections/" + correctionId, "");
  }

  Reply load(List<Event> events) {
    return load(EventStream.encode(events));
  }

  Reply loadLiterally(List<Event> events) {
    return send(
        "POST",
        "/v1/loads?source=file&generation=" + generationOf("file"),
        EventStream.encode(events),
        "Content-Type",
        EventStream.MEDIA_TYPE);
  }

  Reply loadInto(String source, Event... events) throws IOException {
    return loadInto(source, LoadOrder.PLAIN, List.of(events));
  }

  Reply loadInto(String source, LoadOrder order, List<Event> events) throws IOException {
    return upload(
        "/v1/sources/" + source + "/loads?generation=" + generationOf(source), order, events);
  }

  Reply upload(String path, LoadOrder order, List<Event> events) throws IOException {
    var body = new ByteArrayOutputStream();
    order.writeTo(body);
    body.write(EventStream.encode(events));
    return send("POST", path, body.toByteArray(), "Content-Type", LoadOrder.MEDIA_TYPE);
  }

  long generationOf(String source) {
    return send("GET", "/v1/sources/" + source, "").expect(200).json().path("generation").asLong();
  }

  Reply load(byte[] stream) {
    return send("POST", "/v1/loads", stream, "Content-Type", EventStream.MEDIA_TYPE);
  }

  Reply export() {
    return send("GET", "/v1/export", new byte[0], "Accept", EventStream.MEDIA_TYPE);
  }

  Reply export(String snapshotId) {
    return send(
        "GET", "/v1/export?snapshot=" + snapshotId, new byte[0], "Accept", EventStream.MEDIA_TYPE);
  }

  JsonNode status() {
    return send("GET", "/v1/status", "").expect(200).json();
  }

  /** Sends a request again after each 503, as clients are told to. */
  Reply persistently(Function<NodeClient, Reply> request) {
    return TestCluster.found(
        url + " answers",
        () -> Optional.of(request.apply(this)).filter(reply -> reply.status() != 503));
  }

  Reply send(String method, String path, String json) {
    return send(method, path, json.getBytes(UTF_8), "Content-Type", Json.CONTENT_TYPE);
  }

  /** An admin's act, in a new turn. */
  Reply sendInTurn(String method, String path, String json) {
    String turn = send("POST", HttpServer.TURNS_PATH, "").expect(200).json().path("turn").asText();
    return send(method, path, json.getBytes(UTF_8), HttpServer.TURN_HEADER, turn);
  }

  private Reply send(String method, String path, byte[] body, String header, String value) {
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve(path))
            .header("Authorization", "Bearer " + token)
            .header(HttpServer.KEY_HEADER, UUID.randomUUID().toString())
            .setHeader(header, value)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    try {
      HttpResponse<String> response =
          http.send(request, HttpResponse.BodyHandlers.ofString(ISO_8859_1));
      return new Reply(response.statusCode(), response.headers(), response.body());
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static ObjectNode body(List<Event> events) {
    ObjectNode body = Json.MAPPER.createObjectNode();
    ArrayNode array = body.putArray("events");
    for (Event event : events) {
      ObjectNode json = array.addObject().put("id", event.id()).put("revision", event.revision());
      if (event.deleted()) {
        json.put("deleted", true);
      } else {
        json.put("patient", event.patient()).put("code", event.code()).put("unit", event.unit());
        json.put("time", Instant.ofEpochSecond(event.time()).toString());
        json.put("value", event.hasValue() ? Double.valueOf(event.value()) : null);
        event.details().tags().forEach(json.putObject("tags")::put);
      }
    }
    return body;
  }
}
