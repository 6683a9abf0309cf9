package org.halvern.ledger;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Instant;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.AuditPage;
import org.halvern.ledger.wire.ReadAudit;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.node.http.Json;
import org.halvern.node.http.Parameters;
import org.halvern.node.http.StreamedReply;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/audit}: on a ledger node the whole trail, and on a replica its site's part. */
public final class AuditRoutes {
  private static final int DEFAULT_ENTRIES = 100;
  private static final int MOST_ENTRIES = 1000;

  private final AuditTrail trail;
  private final @Nullable String ownSite;

  private AuditRoutes(AuditTrail trail, @Nullable String ownSite) {
    this.trail = trail;
    this.ownSite = ownSite;
  }

  public static void serve(NodeContext node, AuditTrail trail) {
    String site = node.self().site();
    AuditRoutes routes = new AuditRoutes(trail, site);
    Permission needed = site == null ? Permission.ADMIN : Permission.audit(site);
    node.http()
        .get(
            "/v1/audit?before&limit&who&act&site&since",
            needed,
            (request, _) -> routes.list(request));
    node.http().get("/v1/audit/{number}", needed, (request, _) -> routes.subject(request));
    if (site == null) {
      new ArchiveRoutes(trail.archiver()).addTo(node.http());
    }
  }

  private void list(Context request) {
    String site = text(request, "site");
    if (ownSite != null && !site.isEmpty() && !site.equals(ownSite)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "this replica has only the trail of site " + ownSite);
    }
    String before = request.queryParam("before");
    String since = request.queryParam("since");
    String limit = request.queryParam("limit");
    ReadAudit read =
        ReadAudit.newBuilder()
            .setBefore(before == null ? 0 : Parameters.number("before", before, Long.MAX_VALUE))
            .setLimit(
                limit == null
                    ? DEFAULT_ENTRIES
                    : (int) Parameters.number("limit", limit, MOST_ENTRIES))
            .setWho(text(request, "who"))
            .setAct(text(request, "act"))
            .setSinceMillis(
                since == null ? 0 : Parameters.startOfDate("since", since).toEpochMilli())
            .build();
    AuditPage page = trail.read(ownSite == null ? site : ownSite, read);
    ObjectNode body = Json.MAPPER.createObjectNode();
    ArrayNode entries = body.putArray("entries");
    for (AuditEntry entry : page.getEntriesList()) {
      ObjectNode json = entries.addObject();
      describe(entry, json);
      // A site could tell from them where its patients' other events are.
      if (ownSite == null && entry.getOptionsList().contains("sites")) {
        entry.getSitesList().forEach(json.putArray("sites")::add);
      }
    }
    if (page.getNextBefore() > 0) {
      body.put("nextBefore", page.getNextBefore());
    }
    if (page.getArchivedThrough() > 0) {
      body.put("archivedThrough", page.getArchivedThrough());
    }
    Json.send(request, 200, body);
  }

  private void subject(Context request) throws IOException {
    long number = Parameters.number("number", request.pathParam("number"), Long.MAX_VALUE - 1);
    ReadAudit read = ReadAudit.newBuilder().setBefore(number + 1).setLimit(1).build();
    AuditEntry entry =
        trail.read(Strings.nullToEmpty(ownSite), read).getEntriesList().stream()
            .filter(found -> found.getNumber() == number)
            .findAny()
            .orElseThrow(() -> new Refusal(Refusal.Kind.NOT_FOUND, "there is no such entry here"));
    StreamedReply.send(request, "text/plain; charset=utf-8", out -> trail.copySubject(entry, out));
  }

  static void describe(AuditEntry entry, ObjectNode json) {
    json.put("number", entry.getNumber())
        .put("time", Instant.ofEpochMilli(entry.getTimeMillis()).toString())
        .put("who", entry.getWho())
        .put("node", entry.getNode())
        .put("act", entry.getAct())
        .put("subject", entry.getSubject());
    if (!entry.getSubjectBlob().isEmpty()) {
      json.put("shortened", true);
    }
    if (!entry.getSnapshotId().isEmpty()) {
      json.put("snapshot", entry.getSnapshotId());
    }
    entry.getOptionsList().forEach(json.putArray("options")::add);
  }

  private static String text(Context request, String name) {
    return Strings.nullToEmpty(request.queryParam(name));
  }
}
