package org.halvern.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.UrlEscapers;
import java.util.function.LongFunction;
import org.halvern.client.HalvernClient.BodyWriter;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadReport;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;

/**
 * One source at one site. Each change names the generation that it follows, so that a copy of it
 * which arrives late cannot undo a later one.
 */
public record SiteSource(HalvernClient client, String site, String name) {
  /** An attempt fails only if another load succeeded, so this many loads may run at once. */
  private static final int MAX_ATTEMPTS = 32;

  /**
   * How a source stands.
   *
   * @param generation 0 if no load has named it
   * @param ids the choice that it remembers
   * @param siteHasCorrections whether any of its events may be past revision 1
   */
  public record State(long generation, LoadOrder.PatientIds ids, boolean siteHasCorrections) {}

  /** The version without the source, and how many live events it had. */
  public record Unloaded(long version, long removed) {}

  public SiteSource {
    SourceNames.check(name);
  }

  public State state() {
    return ClientJson.MAPPER.convertValue(client.callSite(site, "GET", path(), null), State.class);
  }

  /** Saves a binary event stream as the order says, whole or not at all. */
  public LoadReport load(LoadOrder order, BodyWriter events) {
    return upload(order, events, "");
  }

  /** Is refused as {@link #load} would be, and saves nothing. */
  public LoadReport check(LoadOrder order, BodyWriter events) {
    return upload(order, events, "&check");
  }

  public Unloaded unload() {
    JsonNode reply =
        atNewestGeneration(
            generation ->
                client.callSite(site, "DELETE", path() + "?generation=" + generation, null));
    return ClientJson.MAPPER.convertValue(reply, Unloaded.class);
  }

  private LoadReport upload(LoadOrder order, BodyWriter events, String options) {
    BodyWriter body =
        out -> {
          order.writeTo(out);
          events.writeTo(out);
        };
    String path = path() + "/loads?generation=";
    JsonNode reply =
        atNewestGeneration(
            generation ->
                client.uploadToSite(site, path + generation + options, LoadOrder.MEDIA_TYPE, body));
    return ClientJson.MAPPER.convertValue(reply, LoadReport.class);
  }

  private JsonNode atNewestGeneration(LongFunction<JsonNode> change) {
    for (int attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
      try {
        return change.apply(state().generation());
      } catch (Refusal refusal) {
        if (refusal.code() != ErrorCode.SOURCE_CHANGED) {
          throw refusal;
        }
      }
    }
    throw new Refusal(Refusal.Kind.UNAVAILABLE, "other loads keep changing the source " + name);
  }

  private String path() {
    return "/v1/sources/" + UrlEscapers.urlPathSegmentEscaper().escape(name);
  }
}
