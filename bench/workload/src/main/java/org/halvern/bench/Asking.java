package org.halvern.bench;

import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.synthetic.AnswerForm;
import org.jspecify.annotations.Nullable;

/** What each query of a run asks for besides its form, and how long it may take. */
public record Asking(Set<Extra> extras, Duration timeout) {
  /** Each is the request's option of that name. An export takes none. */
  public enum Extra {
    ATTRITION,
    INDEX,
    EXPLAIN
  }

  /**
   * @param snapshotId null for the newest
   */
  Received ask(HalvernClient client, String text, AnswerForm form, @Nullable String snapshotId) {
    QueryRequest plain = QueryRequest.of(text).withTimeout(timeout).atSnapshot(snapshotId);
    QueryRequest request = plain;
    for (Extra extra : extras) {
      request = request.with(extra.name().toLowerCase(Locale.ROOT), true);
    }
    return switch (form) {
      case PAGE ->
          Received.of(client.query(request.with("attrition", true).with("breakdown", true)));
      case COUNT -> Received.of(client.query(request));
      case MEMBERS -> Received.of(client.query(request.withMembers()));
      case INDEX -> Received.of(client.query(request.with("index", true)));
      case EXPORT -> Received.ofExport(client, plain);
    };
  }
}
