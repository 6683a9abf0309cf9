package org.halvern.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.UrlEscapers;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Function;
import org.halvern.client.HalvernClient.BodyWriter;
import org.halvern.formats.EventStream;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.SourceCorrections;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;

/**
 * One source at one site. Each change names the generation that it follows, so that a late copy of
 * it cannot undo a later one, and has an id, so that a repeat gets the first outcome.
 *
 * @param ids where the ids of the event files that are loaded into it come from
 */
public record SiteSource(HalvernClient client, String site, String name, EventIds ids) {
  /** An attempt fails only if another load succeeded, so this many loads may run at once. */
  public static final int MAX_ATTEMPTS = 32;

  /**
   * How a source stands.
   *
   * @param generation 0 if no load has named it
   * @param ids the choice that it remembers
   * @param siteHasCorrections whether any of its events may be past revision 1
   * @param holdsRows whether it was loaded, and not unloaded since
   * @param change the {@link KeptRows#change} of its last load, or 0
   * @param unkeptTables those whose events come from no kept rows, if it has such a change
   * @param isShare whether its last load was dealt over several sites
   * @param followsLoss whether the site has lost writes, and has not had this data set since
   * @param dealtTo the sites that its last load was dealt to, if that came after release 0.4
   * @param network all sites of the newest snapshot
   */
  public record State(
      long generation,
      LoadOrder.PatientIds ids,
      boolean siteHasCorrections,
      boolean holdsRows,
      long change,
      List<String> unkeptTables,
      boolean isShare,
      boolean followsLoss,
      List<String> dealtTo,
      List<String> network) {}

  /**
   * The version without the source, and how many live events went.
   *
   * @param remarks say how many stay, and who holds them
   */
  public record Unloaded(long version, long removed, List<String> remarks) {}

  public SiteSource {
    SourceNames.check(name);
  }

  public SiteSource(HalvernClient client, String site, String name) {
    this(client, site, name, EventIds.ANY);
  }

  /** Another source of the same site. */
  public SiteSource sibling(String other) {
    return new SiteSource(client, site, other);
  }

  /** The sources whose events the site holds, or has yet to erase. */
  public List<String> namesAtSite() {
    return ClientJson.strings(client.callSite(site, "GET", "/v1/sources", null).path("sources"));
  }

  /** Whether some load has given the source other ids than its patients had. */
  public boolean hasChangedIds() {
    return ClientJson.strings(client.callSite(site, "GET", "/v1/sources", null).path("changedIds"))
        .contains(name);
  }

  /** The digests of the FHIR records that the site has as merged away. */
  public List<String> mergedRecordsAtSite() {
    return ClientJson.strings(
        client.callSite(site, "GET", path() + "?merged", null).path("merged"));
  }

  public State state() {
    return ClientJson.MAPPER.convertValue(
        client.callSite(site, "GET", path() + "?kept=sites", null), State.class);
  }

  /** Whether the site has the rules by which this release reads a data set. */
  public boolean hasTodaysRules() {
    JsonNode state = client.callSite(site, "GET", path() + "?kept=rules", null);
    return state.path("orderVersion").asInt() >= LoadOrder.VERSION;
  }

  /**
   * How far one of the replicas is with a load: an event takes a step when it is read, and at most
   * one when it is stored. 0 if that replica was not sent the load.
   */
  public long stepsOf(long changeId) {
    return client.callSite(site, "GET", path() + "?steps=" + changeId, null).path("steps").asLong();
  }

  /**
   * The site's corrections by id, for a data set of this kind.
   *
   * @param insteadOf the source whose place it takes, or empty
   */
  public SourceCorrections corrections(LoadOrder.Kind kind, String insteadOf) {
    String query =
        "?insteadOf="
            + UrlEscapers.urlFormParameterEscaper().escape(insteadOf)
            + (kind == LoadOrder.Kind.RESOURCES ? "&resources" : "");
    return ClientJson.MAPPER.convertValue(
        client.callSite(site, "GET", path() + "/corrections" + query, null),
        SourceCorrections.class);
  }

  /**
   * Adds events that name this source, as {@link HalvernClient#load} does. It is refused with
   * {@code SOURCE_CHANGED} if the source is unloaded meanwhile.
   */
  public HalvernClient.Loaded add(BodyWriter events) {
    String path =
        "/v1/loads"
            + following(newChangeId())
            + "&source="
            + UrlEscapers.urlFormParameterEscaper().escape(name);
    return ClientJson.MAPPER.convertValue(
        client.uploadToSite(site, ids.saidIn(path), EventStream.MEDIA_TYPE, events),
        HalvernClient.Loaded.class);
  }

  /** Saves a binary event stream as the order says, whole or not at all. */
  public LoadReport load(LoadOrder order, BodyWriter events) {
    return reportOf(once(newChangeId(), change -> upload(order, events, change)));
  }

  /**
   * Likewise, with a check that runs once the network knows the load's patients, and before their
   * events count. If it throws, nothing is saved.
   */
  public LoadReport load(LoadOrder order, BodyWriter events, Runnable lastCheck) {
    return once(
        newChangeId(),
        change -> {
          HeldLoad held = hold(order, events, change);
          try {
            if (!held.hasCounted() && !held.isStopped()) {
              lastCheck.run();
            }
          } catch (RuntimeException failure) {
            held.drop();
            throw failure;
          }
          return held.adopt();
        });
  }

  /**
   * Sends a load that does not count yet.
   *
   * @param changeId from {@link #newChangeId}, and the same each time that this load is sent
   */
  public HeldLoad hold(long changeId, LoadOrder order, BodyWriter events) {
    return once(changeId, change -> hold(order, events, change));
  }

  private HeldLoad hold(LoadOrder order, BodyWriter events, String change) {
    String hold = order.kept().dealtOver() > 1 ? "&hold=share" : "&hold";
    return new HeldLoad(this, change, (ObjectNode) upload(order, events, change + hold));
  }

  public Unloaded unload() {
    JsonNode reply = once(newChangeId(), change -> client.unloadAtSite(site, path() + change));
    return ClientJson.MAPPER.convertValue(reply, Unloaded.class);
  }

  /** Says that the deltas that followed its whole extract are loaded again after an upgrade. */
  public long finishReload() {
    String path = path() + "/loads" + following(newChangeId()) + "&finishReload";
    return reportOf(client.callSite(site, "POST", path, null)).version();
  }

  /** An unload that does not count yet. */
  public HeldLoad holdUnload() {
    return once(
        newChangeId(),
        change ->
            new HeldLoad(
                this, change, (ObjectNode) client.unloadAtSite(site, path() + change + "&hold")));
  }

  private JsonNode upload(LoadOrder order, BodyWriter events, String parameters) {
    BodyWriter body =
        out -> {
          order.writeTo(out);
          events.writeTo(out);
        };
    return client.uploadToSite(
        site, ids.saidIn(path() + "/loads" + parameters), LoadOrder.MEDIA_TYPE, body);
  }

  private static LoadReport reportOf(JsonNode reply) {
    return ClientJson.MAPPER.convertValue(reply, LoadReport.class);
  }

  /**
   * Makes a change at the newest generation. A site says that the source has changed only if this
   * change has not counted, so trying again cannot make it count twice.
   *
   * @param change is given the URL's parameters that name it
   */
  private <T> T once(long id, Function<String, T> change) {
    String reason = "";
    for (int attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
      try {
        return change.apply(following(id));
      } catch (Refusal refusal) {
        if (refusal.code() != ErrorCode.SOURCE_CHANGED) {
          throw refusal;
        }
        reason = String.valueOf(refusal.getMessage());
      }
    }
    throw new Refusal(
        Refusal.Kind.UNAVAILABLE,
        "other loads or writes keep changing the source %s: %s".formatted(name, reason));
  }

  private String following(long changeId) {
    return "?generation=" + state().generation() + "&change=" + changeId;
  }

  public static long newChangeId() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  String path() {
    return "/v1/sources/" + UrlEscapers.urlPathSegmentEscaper().escape(name);
  }
}
