package org.halvern.site.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.Longs;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventSource;
import org.halvern.formats.EventStream;
import org.halvern.formats.EventStreamReader;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.SourceNames;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.Snapshots;
import org.halvern.model.Background;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.Snapshot;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.node.http.HospitalVeto;
import org.halvern.node.http.Json;
import org.halvern.node.http.RequestBody;
import org.halvern.node.work.LongJobs;
import org.halvern.site.proto.HoldLoad;
import org.halvern.site.proto.Source;
import org.halvern.site.source.Difference;
import org.halvern.site.source.LoadRequest;
import org.halvern.site.state.Sources;
import org.halvern.site.write.BulkLoader;
import org.halvern.site.write.BulkLoader.Extent;
import org.halvern.site.write.ChangeRequest;
import org.halvern.site.write.CorrectionScope;
import org.halvern.site.write.FormerSpellings;
import org.halvern.site.write.LoadOutcome;
import org.halvern.site.write.RequestId;
import org.halvern.site.write.WriteConsent;
import org.jspecify.annotations.Nullable;

/** The routes that load files, and that replace and take back what they loaded. */
final class LoadRoutes {
  /** Some billions of events. The disk fills long before, and that is checked as the load runs. */
  private static final long MAX_LOAD_BYTES = 256L << 30;

  private static final long MAX_SITES_BYTES = 64 << 10;
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(5);

  private interface Upload<T> {
    T save(InputStream body, RequestId id) throws IOException;
  }

  private final NodeContext node;
  private final String site;
  private final BulkLoader loader;
  private final Supplier<Set<String>> changedIds;
  private final Snapshots snapshots;
  private final Supplier<FormerSpellings> spellings;
  private final BooleanSupplier hasSwitched;
  private final LongJobs loads;

  LoadRoutes(
      NodeContext node,
      BulkLoader loader,
      Supplier<Set<String>> changedIds,
      Snapshots snapshots,
      Supplier<FormerSpellings> spellings,
      BooleanSupplier hasSwitched,
      int loadsAtOnce) {
    this.node = node;
    this.site = node.self().requireSite();
    this.loader = loader;
    this.changedIds = changedIds;
    this.snapshots = snapshots;
    this.spellings = spellings;
    this.hasSwitched = hasSwitched;
    this.loads = new LongJobs(node.scheduler().background(), "load", loadsAtOnce);
  }

  void serve() {
    Permission needed = Permission.write(site);
    node.http()
        .post("/v1/loads?source&generation&change&ownIds", needed, (request, _) -> load(request));
    node.http().get("/v1/sources", needed, (request, _) -> list(request));
    node.http()
        .get("/v1/sources/{name}?kept&steps&merged", needed, (request, _) -> describe(request));
    node.http()
        .get(
            "/v1/sources/{name}/corrections?insteadOf&resources",
            needed,
            (request, _) -> corrections(request));
    node.http()
        .post(
            "/v1/sources/{name}/loads?generation&change&hold&ownIds&finishReload",
            needed,
            (request, _) -> loadInto(request));
    node.http()
        .post(
            "/v1/sources/{name}/loads/{held}?generation&change",
            needed,
            (request, _) -> adopt(request));
    node.http()
        .route(
            HandlerType.PUT,
            "/v1/sources/{name}/loads/{held}?step&seal",
            needed,
            (request, _) -> hold(request));
    node.http()
        .post(
            "/v1/sources/{name}/loads/{held}/pledge?deal", needed, (request, _) -> pledge(request));
    node.http().delete("/v1/sources/{name}/loads/{held}", needed, (request, _) -> drop(request));
    node.http()
        .delete(
            "/v1/sources/{name}?generation&change&hold", needed, (request, _) -> unload(request));
  }

  private void load(Context request) throws IOException {
    String source = request.queryParam("source");
    ChangeRequest change =
        changeIn(request, source == null ? "" : SourceNames.checkLoadable(source));
    LoadReport report =
        upload(
            request,
            EventStream.MEDIA_TYPE,
            (body, id) -> {
              EventSource sent = new EventStreamReader(body);
              return loader.add(site, change, id, source == null ? ofProgram(sent) : ofFile(sent));
            });
    Json.send(
        request,
        200,
        ImmutableMap.of(
            "version", report.version(), "events", report.events(), "stored", report.stored()));
  }

  /** The command names a source, and its files can keep a word for "missing" literal. */
  private EventSource ofProgram(EventSource sent) {
    FormerSpellings former = spellings.get();
    return sent.map(
        event -> {
          EventFields.checkNamesSomeone(EventFields.normal(event.patient()));
          return former.asStored(event);
        });
  }

  private EventSource ofFile(EventSource sent) {
    return spellings.get().chooseInFile(sent);
  }

  private void list(Context request) {
    Json.send(
        request,
        200,
        ImmutableMap.of("sources", loader.sourceNames(), "changedIds", changedIds.get()));
  }

  private void describe(Context request) {
    Source source = loader.source(nameIn(request));
    var state =
        ImmutableMap.<String, Object>builder()
            .put("generation", source.getGeneration())
            .put("ids", LoadRequest.idsOf(source))
            .put("siteHasCorrections", loader.hasCorrections());
    number("steps", request.queryParam("steps"))
        .ifPresent(change -> state.put("steps", loader.progress().stepsOf(change)));
    if (request.queryParam("kept") != null) {
      state
          .put("holdsRows", Sources.holdsRows(source))
          .put("change", source.getKeptChange())
          .put("unkeptTables", source.getUnkeptTablesList());
    }
    if ("rules".equals(request.queryParam("kept"))) {
      state.put("orderVersion", ReadingRules.orderVersion(hasSwitched.getAsBoolean()));
    }
    if (request.queryParam("merged") != null) {
      state.put("merged", loader.mergedRecords());
    }
    // Only these fields need the ledger.
    if ("sites".equals(request.queryParam("kept"))) {
      Snapshot newest =
          Deadline.after(LEDGER_TIMEOUT)
              .await(snapshots.peek(LEDGER_TIMEOUT), "the ledger does not answer");
      state
          .put("isShare", source.getIsShare())
          .put("followsLoss", loader.losses() > source.getLosses())
          .put("dealtTo", source.getDealtToList())
          .put("network", newest.sites().keySet());
    }
    Json.send(request, 200, state.buildOrThrow());
  }

  private void corrections(Context request) {
    String insteadOf = Strings.nullToEmpty(request.queryParam("insteadOf"));
    LoadOrder.Kind kind =
        request.queryParam("resources") == null ? LoadOrder.Kind.TABLES : LoadOrder.Kind.RESOURCES;
    Json.send(request, 200, loader.corrections(nameIn(request), insteadOf, kind));
  }

  private void loadInto(Context request) throws IOException {
    ChangeRequest change = changeIn(request, SourceNames.checkLoadable(nameIn(request)));
    if (request.queryParam("finishReload") != null) {
      Json.send(request, 200, inTurn(request, () -> loader.finishReload(change.source())));
      return;
    }
    Extent extent = extentIn(request);
    LoadOutcome outcome =
        upload(
            request,
            LoadOrder.MEDIA_TYPE,
            (body, id) -> {
              LoadOrder order = LoadOrder.read(body);
              // This also catches up with a switch that other replicas have made.
              long keptChange = loader.source(change.source()).getKeptChange();
              ReadingRules.require(order, keptChange, hasSwitched.getAsBoolean());
              if (order.kept().dealtOver() > 1 && !"share".equals(request.queryParam("hold"))) {
                throw new Refusal(
                    Refusal.Kind.BAD_INPUT,
                    "this command deals a load as an earlier release did. Use the command of the site's release");
              }
              try (var decoders = Background.current().pool("decode-load", Difference.LANES)) {
                EventSource sent = new EventStreamReader(body, decoders, 3 * Difference.LANES - 2);
                boolean isFile = order.kind() == LoadOrder.Kind.EVENTS;
                return loader.load(site, change, id, order, isFile ? ofFile(sent) : sent, extent);
              }
            });
    Json.send(request, outcome.pending() == null ? 200 : 202, outcome);
  }

  private void adopt(Context request) throws IOException {
    LoadReport report = loader.adopt(changeIn(request, nameIn(request)), heldIn(request));
    Json.send(
        request,
        200,
        ImmutableMap.of(
            "version", report.version(), "stored", report.stored(), "removed", report.removed()));
  }

  private void hold(Context request) {
    HoldLoad hold =
        HoldLoad.newBuilder()
            .setLoadId(heldIn(request))
            .setStep(number("step", request.queryParam("step")).orElse(0))
            .setSeals(request.queryParam("seal") != null)
            .build();
    Json.send(request, 200, Map.of("stops", loader.hold(site, hold)));
  }

  private void pledge(Context request) throws IOException {
    long held = heldIn(request);
    OptionalLong deal = number("deal", request.queryParam("deal"));
    ImmutableSortedSet<String> sites =
        Json.readObject(request, MAX_SITES_BYTES, List.of("sites"))
            .path("sites")
            .valueStream()
            .map(JsonNode::asText)
            .collect(ImmutableSortedSet.toImmutableSortedSet(Comparator.naturalOrder()));
    if (deal.isEmpty() || !sites.contains(site)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "give the deal's number, and its sites, among them " + site);
    }
    loader.pledge(held, new CorrectionScope(SiteLedger.DEAL_PREFIX + deal.getAsLong(), sites));
    Json.send(request, 200, Map.of("pledged", Long.toString(held)));
  }

  private void drop(Context request) throws IOException {
    long held = heldIn(request);
    loads.run(
        () -> {
          loader.drop(held);
          return held;
        });
    Json.send(request, 200, Map.of("dropped", Long.toString(held)));
  }

  private void unload(Context request) throws IOException {
    ChangeRequest change = changeIn(request, nameIn(request));
    Extent extent = extentIn(request);
    LoadOutcome outcome = inTurn(request, () -> loader.unload(change, extent));
    if (outcome.pending() != null) {
      Json.send(request, 202, outcome);
      return;
    }
    LoadReport report = outcome.report();
    Json.send(
        request,
        200,
        ImmutableMap.of(
            "version",
            report.version(),
            "removed",
            report.removed(),
            "remarks",
            report.comparison()));
  }

  private <T> T upload(Context request, String type, Upload<T> upload) throws IOException {
    if (!type.equals(request.contentType())) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "the body must be of type " + type + ", as the load command sends it");
    }
    loader.requireRoom();
    RequestIds.Upload sent = RequestIds.ofLoad(request, RequestBody.open(request, MAX_LOAD_BYTES));
    long begunAt = loader.appliedPosition();
    try {
      T outcome = inTurn(request, () -> upload.save(sent.body(), sent.id()));
      // A repeat is answered without its events, and the client reads no reply while it sends.
      RequestBody.skip(request, MAX_LOAD_BYTES);
      return outcome;
    } catch (Refusal refusal) {
      try {
        throw isToBeRemembered(request, refusal)
            ? RequestIds.advising(request, loader.makeFinal(refusal, sent.id(), begunAt))
            : refusal;
      } finally {
        // A client that is cut off tries another replica sooner, but never learns the reason.
        if (refusal.kind() != Refusal.Kind.UNAVAILABLE
            || refusal.code() == ErrorCode.SHORT_OF_MEMORY
            || refusal.code() == ErrorCode.OVERLOADED) {
          RequestBody.skip(request, MAX_LOAD_BYTES);
        }
      }
    }
  }

  /** A stop also depends on what is stored, so a late copy could pass where this one did not. */
  private static boolean isToBeRemembered(Context request, Refusal refusal) {
    return refusal.code() == ErrorCode.CONFLICT
        || (refusal.kind() == Refusal.Kind.BAD_INPUT && RequestIds.hasKey(request));
  }

  private <T> T inTurn(Context request, Callable<T> work) throws IOException {
    Runnable consent = HospitalVeto.checkOf(request);
    return loads.run(() -> WriteConsent.during(consent, work::call));
  }

  private static Extent extentIn(Context request) {
    return request.queryParam("hold") != null ? Extent.HOLD : Extent.SAVE;
  }

  private static String nameIn(Context request) {
    return SourceNames.check(request.pathParam("name"));
  }

  /** Without its generation, a late copy of a request could undo a later load or unload. */
  private static ChangeRequest changeIn(Context request, String source) {
    OptionalLong generation = number("generation", request.queryParam("generation"));
    if (generation.isEmpty() && !source.isEmpty()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "give the generation that GET /v1/sources/NAME tells, as ?generation=NUMBER");
    }
    return new ChangeRequest(
        source,
        generation.orElse(0),
        number("change", request.queryParam("change")).orElse(0),
        saysOwnIds(request));
  }

  private static boolean saysOwnIds(Context request) {
    return switch (request.queryParam("ownIds")) {
      case null -> false;
      case "false" -> false;
      case "true" -> true;
      default -> throw new Refusal(Refusal.Kind.BAD_INPUT, "ownIds must be true or false");
    };
  }

  private static long heldIn(Context request) {
    return number("a held load's id", request.pathParam("held")).orElseThrow();
  }

  private static OptionalLong number(String what, @Nullable String text) {
    if (text == null) {
      return OptionalLong.empty();
    }
    Long number = Longs.tryParse(text);
    if (number == null) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, what + " must be a whole number");
    }
    return OptionalLong.of(number);
  }
}
