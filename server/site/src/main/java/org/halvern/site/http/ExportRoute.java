package org.halvern.site.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.EventFileWriter;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventStream;
import org.halvern.formats.EventStreamWriter;
import org.halvern.ledger.Act;
import org.halvern.ledger.LedgerClient;
import org.halvern.ledger.Snapshots;
import org.halvern.ledger.wire.Note;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.http.StreamedReply;
import org.halvern.node.work.LongJobs;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.site.sent.Outflow;
import org.halvern.site.sent.SentRow;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.SiteViews;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.StoreView;

/**
 * {@code GET /v1/export}: the site's live events at a snapshot. While the ledger can give none that
 * has all of the site's acknowledged writes, it is what this replica holds, with no snapshot, once
 * its siblings have shown that to be all. With {@code node}, it is whatever that replica holds.
 */
public final class ExportRoute {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int EXPORTS_AT_ONCE = 4;

  /** Servers and proxies commonly allow 8 KiB for all of a reply's headers. */
  private static final int MAX_NAMED_CHARS = 6000;

  private static final String LATE = "the ledger did not give the snapshot in time";

  private final NodeContext node;
  private final String site;
  private final LedgerClient ledger;
  private final Replica replica;
  private final SiteState state;
  private final SiteViews views;
  private final Outflow outflow;
  private final LongJobs exports;

  public ExportRoute(
      NodeContext node,
      LedgerClient ledger,
      Replica replica,
      SiteState state,
      SiteViews views,
      Outflow outflow) {
    this.outflow = outflow;
    this.replica = replica;
    this.state = state;
    this.node = node;
    this.site = node.self().requireSite();
    this.ledger = ledger;
    this.views = views;
    exports = new LongJobs(node.scheduler().background(), "export", EXPORTS_AT_ONCE);
  }

  public void serve() {
    node.http().get("/v1/export?snapshot&node", Permission.export(site), this::export);
  }

  private void export(Context request, Principal who) throws IOException {
    boolean isOwn = asksForThisReplica(request);
    // Asking for a snapshot also records the export.
    Optional<Snapshot> snapshot = snapshotFor(request, who).filter(_ -> !isOwn);
    // The site's log hears of the end a moment after the newest snapshot has the site again.
    boolean isOfNewestSnapshot = snapshot.isPresent() && request.queryParam("snapshot") == null;
    if (state.contents().isRecovering() && !isOfNewestSnapshot) {
      request.header("Halvern-Recovering", "true");
    }
    String accepted = request.header("Accept");
    boolean binary = accepted != null && accepted.contains(EventStream.MEDIA_TYPE);
    exports.run(
        () -> {
          try (StoreView view =
              snapshot
                  .map(found -> open(found, request))
                  .orElseGet(() -> isOwn ? openOwn(request) : openWithoutSnapshot(request))) {
            StreamedReply.send(
                request,
                binary ? EventStream.MEDIA_TYPE : "text/csv; charset=utf-8",
                out -> send(view, out, binary),
                outflow.passing(SentRow.Kind.EXPORT, who.name()));
            return true;
          } catch (CorruptStoreException e) {
            views.reportDamage(e);
            throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica is damaged; try another");
          }
        });
  }

  /** Another replica refuses in a way that sends the client on to the one that is named. */
  private boolean asksForThisReplica(Context request) {
    String name = request.queryParam("node");
    if (name == null) {
      return false;
    } else if (request.queryParam("snapshot") != null) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "give a snapshot or a node, and not both");
    } else if (node.cluster().replicas(site).stream().noneMatch(one -> one.name().equals(name))) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "site " + site + " has no replica of that name");
    } else if (!name.equals(node.self().name())) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "only " + name + " can say what it holds");
    }
    return true;
  }

  private StoreView openOwn(Context request) {
    nameUnsettled(state.contents().notes().oldestWaiting(Integer.MAX_VALUE), request);
    return views.openOwn(TIMEOUT);
  }

  private StoreView open(Snapshot snapshot, Context request) {
    SiteVersion version = snapshot.sites().get(site);
    if (version == null) {
      throw new Refusal(Refusal.Kind.NOT_FOUND, "site " + site + " is not in that snapshot");
    } else if (version.unknown()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "that snapshot was made while the ledger lacked what site " + site + " holds");
    }
    StoreView view = views.open(version, TIMEOUT);
    request.header("Halvern-Snapshot", snapshot.id());
    request.header("Halvern-Version", Long.toString(version.version()));
    return view;
  }

  private StoreView openWithoutSnapshot(Context request) {
    Mark acknowledged = ledger.acknowledged();
    replica.await(acknowledged, TIMEOUT);
    // Listed before the view is opened, so that no part is both left out and not named.
    nameUnsettled(state.contents().notes().oldestWaiting(Integer.MAX_VALUE), request);
    return views.openApplied(acknowledged, TIMEOUT);
  }

  /** These corrections may have taken effect, which only the ledger could say. */
  private static void nameUnsettled(List<Note> parts, Context request) {
    List<String> ids =
        parts.stream().map(part -> part.getOutcome().getCorrectionId()).distinct().toList();
    if (ids.isEmpty()) {
      return;
    }
    StringJoiner named = new StringJoiner(",");
    for (String id : ids) {
      String escaped = URLEncoder.encode(id, UTF_8);
      if (named.length() + escaped.length() >= MAX_NAMED_CHARS) {
        break;
      }
      named.add(escaped);
    }
    request.header("Halvern-Unsettled", named.toString());
    request.header("Halvern-Unsettled-Count", Integer.toString(ids.size()));
  }

  private Optional<Snapshot> snapshotFor(Context request, Principal who) throws IOException {
    Optional<String> id = Optional.ofNullable(request.queryParam("snapshot"));
    Act act = Act.onSite(who.name(), Act.EXPORT, site);
    try {
      Snapshots.Found found =
          Deadline.after(TIMEOUT).await(ledger.snapshots().take(id, act, TIMEOUT), LATE);
      boolean usable = id.isPresent() || !found.goneSites().contains(site);
      return Optional.of(found.snapshot()).filter(_ -> usable);
    } catch (Refusal refusal) {
      if (id.isPresent() || refusal.kind() != Refusal.Kind.UNAVAILABLE) {
        throw refusal;
      }
      ledger.lateAudit().record(act);
      return Optional.empty();
    }
  }

  private static void send(StoreView view, OutputStream output, boolean binary) throws IOException {
    if (binary) {
      var stream = new EventStreamWriter(output);
      copy(view, stream);
      stream.finish();
    } else {
      EventFileWriter file = new EventFileWriter(output);
      copy(view, file);
      file.close();
    }
  }

  private static void copy(StoreView view, EventSink sink) throws IOException {
    try {
      view.export(
          event -> {
            try {
              sink.write(DerivedTags.marked(event));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
