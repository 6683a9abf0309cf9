package org.halvern.site.http;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.OptionalLong;
import org.halvern.formats.EventStream;
import org.halvern.formats.EventStreamReader;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.node.http.Json;
import org.halvern.node.http.RequestBody;
import org.halvern.site.proto.Source;
import org.halvern.site.source.LoadRequest;
import org.halvern.site.write.BulkLoader;

/** The routes that load files, and that replace and take back what they loaded. */
final class LoadRoutes {
  /** Some billions of events. The disk fills long before, and that is checked as the load runs. */
  private static final long MAX_LOAD_BYTES = 256L << 30;

  private interface Upload {
    LoadReport save(InputStream body) throws IOException;
  }

  private final NodeContext node;
  private final String site;
  private final BulkLoader loader;
  private final LongJobs loads;

  LoadRoutes(NodeContext node, BulkLoader loader, int loadsAtOnce) {
    this.node = node;
    this.site = node.self().requireSite();
    this.loader = loader;
    this.loads = new LongJobs("load", loadsAtOnce);
  }

  void serve() {
    Permission needed = Permission.write(site);
    node.http().post("/v1/loads", needed, (request, _) -> load(request));
    node.http().get("/v1/sources", needed, (request, _) -> list(request));
    node.http().get("/v1/sources/{name}", needed, (request, _) -> describe(request));
    node.http()
        .post(
            "/v1/sources/{name}/loads?generation&check", needed, (request, _) -> loadInto(request));
    node.http().delete("/v1/sources/{name}?generation", needed, (request, _) -> unload(request));
  }

  private void load(Context request) throws IOException {
    LoadReport report =
        upload(
            request, EventStream.MEDIA_TYPE, body -> loader.add(site, new EventStreamReader(body)));
    Json.send(
        request,
        200,
        ImmutableMap.of(
            "version", report.version(), "events", report.events(), "stored", report.stored()));
  }

  private void list(Context request) {
    Json.send(request, 200, Map.of("sources", loader.sourceNames()));
  }

  private void describe(Context request) {
    Source source = loader.source(nameIn(request), OptionalLong.empty());
    Json.send(
        request,
        200,
        ImmutableMap.of(
            "generation",
            source.getGeneration(),
            "ids",
            LoadRequest.idsOf(source),
            "siteHasCorrections",
            loader.hasCorrections()));
  }

  private void loadInto(Context request) throws IOException {
    String name = SourceNames.checkLoadable(nameIn(request));
    OptionalLong generation = generationIn(request);
    boolean checkOnly = request.queryParam("check") != null;
    Upload upload =
        body -> {
          Source source = loader.source(name, generation);
          var load =
              new LoadRequest(site, name, source, LoadOrder.read(body), /* seemsRepeated= */ false);
          return loader.load(load, new EventStreamReader(body)::next, checkOnly);
        };
    Json.send(request, 200, upload(request, LoadOrder.MEDIA_TYPE, upload));
  }

  private void unload(Context request) throws IOException {
    String name = nameIn(request);
    OptionalLong generation = generationIn(request);
    LoadReport report = loads.run(() -> loader.unload(name, loader.source(name, generation)));
    Json.send(
        request, 200, ImmutableMap.of("version", report.version(), "removed", report.removed()));
  }

  private LoadReport upload(Context request, String type, Upload upload) throws IOException {
    if (!type.equals(request.contentType())) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "the body must be of type " + type + ", as the load command sends it");
    }
    loader.requireRoom();
    InputStream body = RequestBody.open(request, MAX_LOAD_BYTES);
    try {
      return loads.run(() -> upload.save(body));
    } catch (Refusal refusal) {
      if (refusal.kind() != Refusal.Kind.UNAVAILABLE) {
        RequestBody.skip(request, MAX_LOAD_BYTES);
      }
      throw refusal;
    }
  }

  private static String nameIn(Context request) {
    return SourceNames.check(request.pathParam("name"));
  }

  private static OptionalLong generationIn(Context request) {
    String text = request.queryParam("generation");
    if (text == null) {
      return OptionalLong.empty();
    }
    Long generation = Longs.tryParse(text);
    if (generation == null) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "generation must be a whole number");
    }
    return OptionalLong.of(generation);
  }
}
