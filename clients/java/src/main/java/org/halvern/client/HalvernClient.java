package org.halvern.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.halvern.formats.EventStream;
import org.halvern.model.ErrorCode;
import org.halvern.model.Event;
import org.halvern.model.Overload;
import org.halvern.model.Refusal;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.jspecify.annotations.Nullable;

/** Writes, loads, queries and exports. Calls block; one client serves any number of threads. */
public final class HalvernClient implements AutoCloseable {
  /** How long a write, load or export is retried by default: longer than any election. */
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(60);

  private static final Duration WAIT_FOR_TURN = Duration.ofHours(1);

  private static final String EVENT_STREAM = EventStream.MEDIA_TYPE;

  /** Writes a request's body. Called again from the start for each attempt. */
  public interface BodyWriter {
    void writeTo(OutputStream out) throws IOException;
  }

  /** An acknowledged load of {@code events} rows, of which {@code stored} were new. */
  public record Loaded(long version, long events, long stored) {}

  /**
   * A site's live events, to be closed. Reading throws if the site fails before the end.
   *
   * @param snapshotId empty if the site had to answer without the ledger
   * @param unsettledCount how many cross-site corrections such an export leaves out
   * @param unsettled their ids, oldest first, as far as 6,000 characters go
   * @param isRecovering whether the site was restored, and may lack loads that are yet to be
   *     repeated
   */
  public record Export(
      String snapshotId,
      long unsettledCount,
      List<String> unsettled,
      boolean isRecovering,
      InputStream body)
      implements AutoCloseable {
    @Override
    public void close() throws IOException {
      body.close();
    }
  }

  /** An event file, or the binary event stream that {@link #load} takes. */
  public enum ExportFormat {
    CSV,
    BINARY
  }

  private final HttpCalls calls;
  private final Failover gateways;
  private final Failover ledger;
  private final Map<String, Failover> sites = new TreeMap<>();

  /** Live writes go to a site's leader, while loads and exports are spread over its replicas. */
  private final Map<String, Failover> writtenSites = new TreeMap<>();

  public HalvernClient(Endpoints endpoints, String token) {
    this(endpoints, token, null, DEFAULT_PATIENCE);
  }

  /**
   * @param tls says whom to trust at {@code https} addresses; null for the JDK's default
   * @param retryTime how long anything but a query is retried after its first failure
   */
  public HalvernClient(
      Endpoints endpoints, String token, @Nullable SSLContext tls, Duration retryTime) {
    this(endpoints, _ -> false, token, () -> tls, retryTime, HospitalAccess.NONE);
  }

  private HalvernClient(
      Endpoints endpoints,
      Predicate<String> isOutbound,
      String token,
      Supplier<@Nullable SSLContext> tls,
      Duration retryTime,
      HospitalAccess hospital) {
    this.calls = new HttpCalls(token, tls, hospital.selectorFor(endpoints), retryTime);
    this.gateways = calls.group("any gateway", endpoints.gateways());
    this.ledger = calls.group("any ledger node", endpoints.ledger());
    endpoints
        .sites()
        .forEach(
            (site, nodes) ->
                sites.put(site, calls.replicas(site, isOutbound.test(site), nodes, hospital)));
    endpoints
        .sites()
        .forEach(
            (site, nodes) ->
                writtenSites.put(
                    site, calls.replicas(site, isOutbound.test(site), nodes, hospital)));
  }

  /**
   * A client that reaches only these gateways, as a researcher's does.
   *
   * @param tls says whom to trust at {@code https} addresses; null for the JDK's default
   */
  public static HalvernClient forGateways(
      List<URI> gateways, String token, @Nullable SSLContext tls) {
    boolean isPlain = gateways.stream().allMatch(gateway -> gateway.getScheme().equals("http"));
    return new HalvernClient(
        new Endpoints(gateways, List.of(), Map.of()),
        token,
        isPlain ? Connections.NO_TLS : tls,
        DEFAULT_PATIENCE);
  }

  /** A client of the cluster in this folder, which trusts that cluster's authority alone. */
  public static HalvernClient forCluster(
      ClusterDirectory directory, ClusterConfig config, String token) {
    return forCluster(directory, config, token, DEFAULT_PATIENCE);
  }

  /** Likewise, and anything but a query is retried for this long after its first failure. */
  public static HalvernClient forCluster(
      ClusterDirectory directory, ClusterConfig config, String token, Duration retryTime) {
    return forCluster(directory, config, token, retryTime, HospitalAccess.NONE);
  }

  /** Likewise, from inside a hospital that has a proxy, or tokens of its own. */
  public static HalvernClient forCluster(
      ClusterDirectory directory,
      ClusterConfig config,
      String token,
      Duration retryTime,
      HospitalAccess hospital) {
    Supplier<@Nullable SSLContext> tls =
        config.tls() ? new ClusterTrust(directory)::context : () -> Connections.NO_TLS;
    Predicate<String> isOutbound =
        site -> config.replicas(site).stream().allMatch(node -> node.host().outbound());
    return new HalvernClient(Endpoints.of(config), isOutbound, token, tls, retryTime, hospital);
  }

  /**
   * Has the next query begin at a gateway that is ready. It is for a program that asks only once,
   * and so cannot remember which have failed. It takes a round trip, and at most half a second.
   */
  public void findReadyGateway() {
    gateways.turnToReadyNode();
  }

  /**
   * Runs a query. It is retried for as long as its own timeout, and {@link
   * QueryRequest#withLoadWait waits} for a busy network.
   */
  public Answer query(QueryRequest query) {
    return query(query, _ -> {});
  }

  /** Likewise. {@code waits} hears what is known before a {@link QueryRequest#withWait wait}. */
  public Answer query(QueryRequest query, Consumer<Answer.Incomplete> waits) {
    return query(query, waits, _ -> {});
  }

  /** Likewise. {@code queues} hears whenever the wait is for a turn in a busy network. */
  public Answer query(
      QueryRequest query, Consumer<Answer.Incomplete> waits, Consumer<Overload> queues) {
    AtomicReference<HttpReply> last = new AtomicReference<>();
    Optional<Answer.Incomplete> incomplete =
        Finishing.run(
            query.forOneCall(),
            waits,
            queues,
            attempt -> {
              HttpReply reply = calls.ask(gateways, "/v1/queries", attempt, HttpReply::readAnswer);
              last.set(reply);
              return reply.isIncomplete()
                  ? Optional.of(new Answer.Incomplete(reply.body()))
                  : Optional.empty();
            });
    return incomplete.isPresent()
        ? incomplete.get()
        : new Answer.Complete(requireNonNull(last.get()).body());
  }

  /**
   * Writes a query's cohort into {@code zip}, as {@code POST /v1/cohorts} gives it.
   *
   * @return the answer if it is incomplete, in which case there is no cohort to write
   */
  public Optional<Answer.Incomplete> exportCohort(QueryRequest query, Path zip) {
    return exportCohort(query, zip, _ -> {});
  }

  /** Likewise. {@code waits} hears what is known before a {@link QueryRequest#withWait wait}. */
  public Optional<Answer.Incomplete> exportCohort(
      QueryRequest query, Path zip, Consumer<Answer.Incomplete> waits) {
    return exportCohort(query, zip, waits, _ -> {});
  }

  /** Likewise. {@code queues} hears whenever the wait is for a turn in a busy network. */
  public Optional<Answer.Incomplete> exportCohort(
      QueryRequest query, Path zip, Consumer<Answer.Incomplete> waits, Consumer<Overload> queues) {
    return Finishing.run(query, waits, queues, attempt -> exportOnce(attempt, zip));
  }

  private Optional<Answer.Incomplete> exportOnce(QueryRequest query, Path zip) {
    HttpReply reply = calls.ask(gateways, "/v1/cohorts", query, new CohortDownload(zip));
    return reply.isIncomplete()
        ? Optional.of(new Answer.Incomplete(reply.body()))
        : Optional.empty();
  }

  /** Fetches a list that was asked for by {@link QueryRequest#ofRecruits}. */
  public Recruits recruits(QueryRequest request) {
    HttpReply reply = calls.ask(gateways, "/v1/recruits", request, HttpReply::readAnswer);
    return reply.isIncomplete()
        ? new Recruits(List.of(), ClientJson.strings(reply.body().path("missingSites")), false)
        : new Recruits(ClientJson.strings(reply.body().required("patients")), List.of(), true);
  }

  public RecordsClient records() {
    return new RecordsClient(
        this, request -> calls.ask(gateways, "/v1/reruns", request, HttpReply::readAnswer));
  }

  public DefinitionsClient definitions() {
    return new DefinitionsClient(this);
  }

  /** Saves all of the events or none. Returns the site version from which snapshots hold them. */
  public long write(String site, List<Event> events) {
    return write(site, events, EventIds.ANY);
  }

  /** Likewise, and says where the ids come from. */
  public long write(String site, List<Event> events, EventIds ids) {
    return postEvents(site, ids.saidIn(ClientJson.events(events))).required("version").asLong();
  }

  /**
   * Sends one site its part of a correction. Send it again to learn whether it has taken effect.
   */
  public Correction.Outcome writePart(String site, List<Event> events, Correction correction) {
    return writePart(site, events, correction, EventIds.ANY);
  }

  /** Likewise, and says where the ids come from. */
  public Correction.Outcome writePart(
      String site, List<Event> events, Correction correction, EventIds ids) {
    JsonNode body =
        ids.saidIn(ClientJson.events(events))
            .set("correction", ClientJson.MAPPER.valueToTree(correction));
    JsonNode reply = postEvents(site, body);
    return reply.has("waitingFor")
        ? new Correction.Waiting(ClientJson.strings(reply.path("waitingFor")))
        : new Correction.Acknowledged(reply.required("version").asLong());
  }

  /** Withdraws a correction for good. Refused with {@code CONFLICT} once it has taken effect. */
  public void withdraw(String site, String correctionId) {
    String path = "/v1/corrections/" + UrlEscapers.urlPathSegmentEscaper().escape(correctionId);
    callSite(site, "DELETE", path, null);
  }

  /**
   * Saves a binary event stream of any size, whole or not at all. If the writer throws, nothing is
   * saved and that exception is thrown here.
   */
  public Loaded load(String site, BodyWriter events) {
    return load(site, events, EventIds.ANY);
  }

  /** Likewise, and says where the ids come from. */
  public Loaded load(String site, BodyWriter events, EventIds ids) {
    JsonNode reply = uploadToSite(site, ids.saidIn("/v1/loads"), EVENT_STREAM, events);
    return new Loaded(
        reply.required("version").asLong(),
        reply.required("events").asLong(),
        reply.required("stored").asLong());
  }

  /** Refuses a site that the cluster does not have, without calling any node. */
  public void requireSite(String site) {
    var _ = replicas(site);
  }

  /** Opens a site's live events at a snapshot, or at the newest if its id is null. */
  public Export export(String site, @Nullable String snapshotId, ExportFormat format) {
    String path =
        "/v1/export"
            + (snapshotId == null ? "" : "?snapshot=" + URLEncoder.encode(snapshotId, UTF_8));
    return exportFrom(site, path, format);
  }

  /** Whatever one replica holds now, even if it stands aside because its contents differ. */
  public Export exportOfNode(String site, String node, ExportFormat format) {
    return exportFrom(site, "/v1/export?node=" + URLEncoder.encode(node, UTF_8), format);
  }

  private Export exportFrom(String site, String path, ExportFormat format) {
    String type = format == ExportFormat.CSV ? "text/csv" : EVENT_STREAM;
    HttpResponse<InputStream> response = calls.download(replicas(site), path, type);
    HttpHeaders headers = response.headers();
    return new Export(
        headers.firstValue("Halvern-Snapshot").orElse(""),
        headers.firstValueAsLong("Halvern-Unsettled-Count").orElse(0),
        headers.firstValue("Halvern-Unsettled").stream()
            .flatMap(Splitter.on(',')::splitToStream)
            .map(id -> URLDecoder.decode(id, UTF_8))
            .toList(),
        headers.firstValue("Halvern-Recovering").isPresent(),
        response.body());
  }

  /** Opens any body of a site, to be closed. Reading throws if the site fails before the end. */
  public InputStream downloadFromSite(String site, String path) {
    return calls.download(replicas(site), path, "*/*").body();
  }

  /** Opens any body of a gateway, likewise. */
  public InputStream downloadFromGateway(String path) {
    return calls.download(gateways, path, "*/*").body();
  }

  /** Opens any body of the ledger, likewise. */
  public InputStream downloadFromLedger(String path) {
    return calls.download(ledger, path, "*/*").body();
  }

  /** Any repeatable JSON call of a site. The body is anything that Jackson can write, or null. */
  public JsonNode callSite(String site, String method, String path, @Nullable Object body) {
    return calls.call(replicas(site), method, path, body);
  }

  /** Any repeatable JSON call of a gateway. */
  public JsonNode callGateway(String method, String path, @Nullable Object body) {
    return calls.call(gateways, method, path, body);
  }

  /** Any repeatable JSON call of the ledger. A change never overrules one that is sent later. */
  public JsonNode callLedger(String method, String path, @Nullable Object body) {
    // Until a rebuild is allowed, the ledger may have no leader to give a turn.
    return method.equals("GET") || path.startsWith("/v1/admin/rebuild/")
        ? calls.call(ledger, method, path, body)
        : calls.callInTurn(ledger, method, path, body);
  }

  /** Posts a body of any size to a site. It waits up to an hour for its turn among the loads. */
  public JsonNode uploadToSite(String site, String path, String contentType, BodyWriter body) {
    return inTurn(() -> calls.upload(replicas(site), path, contentType, body));
  }

  JsonNode unloadAtSite(String site, String path) {
    return inTurn(() -> calls.deleteInBulk(replicas(site), path));
  }

  /** Replicas that are busy with other loads have not failed, so the retry time does not apply. */
  private static JsonNode inTurn(Supplier<JsonNode> change) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return change.get();
      } catch (Refusal refusal) {
        if (refusal.code() != ErrorCode.OVERLOADED
            || System.nanoTime() - startNanos > WAIT_FOR_TURN.toNanos()) {
          throw refusal;
        }
      }
    }
  }

  /** Posts a body of any size to a gateway. */
  public JsonNode uploadToGateway(String path, String contentType, BodyWriter body) {
    return path.equals("/v1/vocabularies")
        ? calls.uploadInTurn(gateways, path, contentType, body)
        : calls.upload(gateways, path, contentType, body);
  }

  /** Asks one node once, and returns whatever it says. */
  public HttpReply callNode(
      URI node, String method, String path, @Nullable Object body, Duration timeout)
      throws IOException, InterruptedException {
    return calls.once(node.resolve(path), method, body, timeout);
  }

  @Override
  public void close() {
    calls.close();
  }

  private JsonNode postEvents(String site, JsonNode body) {
    requireSite(site);
    return calls.write(requireNonNull(writtenSites.get(site)), "/v1/events", body);
  }

  private Failover replicas(String site) {
    Failover replicas = sites.get(site);
    if (replicas == null) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "there is no site \"" + site + "\"; the sites are " + String.join(", ", sites.keySet()));
    }
    return replicas;
  }
}
