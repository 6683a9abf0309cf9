package org.halvern.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.time.Duration;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.client.HalvernClient;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command that works through the ledger's admin routes. */
abstract class LedgerCommand extends HalvernCommand {
  private static final Duration SILENT_WAIT = Duration.ofSeconds(3);

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  /** Calls the route under {@code /v1/admin} whose path has these segments. */
  final JsonNode admin(String method, @Nullable Object body, String... segments)
      throws IOException {
    return call(HalvernClient.DEFAULT_PATIENCE, method, body, segments);
  }

  /** For an act that may be made twice, and whose refusal may pass or may need the admin. */
  final JsonNode adminSayingWhyItWaits(String method, @Nullable Object body, String... segments)
      throws IOException {
    try {
      return call(SILENT_WAIT, method, body, segments);
    } catch (Refusal refusal) {
      if (refusal.kind() != Refusal.Kind.UNAVAILABLE) {
        throw refusal;
      }
      err().println("Waiting up to a minute, in case this passes: " + refusal.getMessage());
      err().flush();
      return admin(method, body, segments);
    }
  }

  private JsonNode call(Duration patience, String method, @Nullable Object body, String... segments)
      throws IOException {
    StringBuilder path = new StringBuilder("/v1/admin");
    for (String segment : segments) {
      path.append('/').append(UrlEscapers.urlPathSegmentEscaper().escape(segment));
    }
    try (HalvernClient client = cluster.client(patience)) {
      return client.callLedger(method, path.toString(), body);
    }
  }
}
