package org.halvern.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import org.halvern.ledger.wire.AuditArchive;
import org.halvern.model.Refusal;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;
import org.halvern.node.http.Parameters;
import org.halvern.node.http.StreamedReply;

/** The routes by which an admin archives the audit trail, on a ledger node. */
record ArchiveRoutes(AuditArchiver archiver) {
  private static final int MAX_BODY_BYTES = 1 << 10;

  private record Archive(long first, long last, String sha256) {
    Archive(AuditArchive archive) {
      this(archive.getFirst(), archive.getLast(), archive.getSha256());
    }
  }

  void addTo(HttpServer http) {
    http.get("/v1/admin/audit/oldest?before", Permission.ADMIN, (request, _) -> oldest(request));
    http.get(
        "/v1/admin/audit/archives",
        Permission.ADMIN,
        (request, _) ->
            Json.send(
                request,
                200,
                Map.of("archives", archiver.archives().stream().map(Archive::new).toList())));
    http.route(HandlerType.PUT, "/v1/admin/audit/archives/{last}", Permission.ADMIN, this::remove);
  }

  private void oldest(Context request) throws IOException {
    Instant before = Parameters.startOfDate("before", String.valueOf(request.queryParam("before")));
    StreamedReply.send(request, "application/jsonl", out -> archiver.writeOldest(before, out));
  }

  private void remove(Context request, Principal who) throws IOException {
    long last = Parameters.number("last", request.pathParam("last"), Long.MAX_VALUE - 1);
    JsonNode body = Json.readObject(request, MAX_BODY_BYTES);
    if (body.size() != 1 || !body.path("sha256").isTextual()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "the one field is \"sha256\", in lower-case hexadecimal");
    }
    Json.send(
        request, 200, new Archive(archiver.remove(who.name(), last, body.path("sha256").asText())));
  }
}
