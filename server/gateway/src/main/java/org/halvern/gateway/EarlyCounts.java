package org.halvern.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.halvern.model.Refusal;

/**
 * Lets whoever waits for a whole answer have its bare count first: once, on the same snapshot, and
 * at no further charge. See journal/the-count-first.md.
 */
final class EarlyCounts {
  static final String RUN_ID = "runId";
  static final String COUNT_OF = "countOf";

  private static final List<String> FIELDS =
      List.of(COUNT_OF, "query", "atlas", "sites", "newSince", "timeoutMs");
  private static final int MOST_RUNS = 4096;
  private static final Duration KEPT_FOR = Duration.ofMinutes(10);

  private final Cache<HashCode, Asker> runs =
      CacheBuilder.newBuilder().maximumSize(MOST_RUNS).expireAfterWrite(KEPT_FOR).build();
  private final BooleanSupplier isBusy;

  record Count(QueryBody request, Asker asker) {}

  /**
   * @param isBusy whether more work would make others wait
   */
  EarlyCounts(BooleanSupplier isBusy) {
    this.isBusy = isBusy;
  }

  /** Remembers a request, if its body names it. */
  void note(JsonNode body, QueryBody request, Asker asker) {
    QueryBody.text(body, RUN_ID).ifPresent(id -> runs.put(key(id, asker.name(), request), asker));
  }

  /** What to run for a body with {@link #COUNT_OF}. */
  Count claim(JsonNode body, String who) {
    QueryBody request = QueryBody.from(body, FIELDS);
    Asker whole = runs.getIfPresent(key(QueryBody.text(body, COUNT_OF).orElse(""), who, request));
    String snapshot = whole == null ? null : whole.paidSnapshot();
    Asker asker =
        whole == null || snapshot == null || isBusy.getAsBoolean() ? null : whole.forEarlyCount();
    if (asker == null || snapshot == null) {
      throw new Refusal(
          Refusal.Kind.NOT_FOUND,
          "this gateway has no early count of that run now; wait for its whole answer");
    }
    return new Count(request.at(snapshot), asker);
  }

  /** Of all that decides the count, or one paid query would buy another. */
  private static HashCode key(String id, String who, QueryBody request) {
    Hasher key = Hashing.sha256().newHasher();
    for (String part :
        List.of(
            id,
            who,
            request.atlas().isPresent() ? "atlas" : "query",
            request.text(),
            request.sites().names().toString(),
            request.time().newSince().orElse(""))) {
      key.putInt(part.length()).putUnencodedChars(part);
    }
    return key.hash();
  }
}
