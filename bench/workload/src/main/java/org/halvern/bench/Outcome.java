package org.halvern.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.halvern.client.Answer;
import org.halvern.client.HalvernClient;
import org.halvern.model.Refusal;
import org.halvern.synthetic.Workload;

/**
 * What became of one query.
 *
 * @param count the cohort's size; of an incomplete answer, the certain members
 * @param undetermined how many more an incomplete answer allows
 * @param snapshotId empty if refused
 * @param figures the answer's statistics, attrition, reports, breakdown and explanation
 * @param digest of its rows
 * @param remark why it was refused, or which sites were missing
 */
public record Outcome(
    Workload.Item query,
    Status status,
    long dueNanos,
    long endNanos,
    long count,
    long undetermined,
    String snapshotId,
    Map<String, Long> versions,
    JsonNode figures,
    long digest,
    String remark) {

  /** Anything but a complete answer is a miss. */
  public enum Status {
    COMPLETE,
    INCOMPLETE,
    REFUSED
  }

  /** Asks a query, and times it from {@code dueNanos}. */
  public static Outcome ask(
      HalvernClient client, Workload.Item query, Asking asking, long dueNanos) {
    try (Received reply = asking.ask(client, query, query.form(), null)) {
      return of(query, dueNanos, reply);
    } catch (Refusal refusal) {
      String reason = String.valueOf(refusal.getMessage());
      return new Outcome(
          query,
          Status.REFUSED,
          dueNanos,
          System.nanoTime(),
          0,
          0,
          "",
          Map.of(),
          MissingNode.getInstance(),
          0,
          reason);
    }
  }

  static Outcome of(Workload.Item query, long dueNanos, Received reply) {
    Answer answer = reply.answer();
    Answer.Incomplete partial = answer instanceof Answer.Incomplete i ? i : null;
    ObjectNode figures = JsonNodeFactory.instance.objectNode();
    for (String field : List.of("stats", "attrition", "reports", "breakdown", "explain")) {
      answer.body().optional(field).ifPresent(value -> figures.set(field, value));
    }
    return new Outcome(
        query,
        partial == null ? Status.COMPLETE : Status.INCOMPLETE,
        dueNanos,
        reply.endNanos(),
        partial == null ? answer.requireComplete().count() : partial.certainCount(),
        partial == null ? 0 : undetermined(partial),
        answer.snapshotId(),
        answer.versions(),
        figures,
        reply.digest(),
        partial == null ? "" : "missing " + String.join(", ", partial.missingSites()));
  }

  private static long undetermined(Answer.Incomplete partial) {
    return partial.body().has("maxCount")
        ? partial.body().path("maxCount").asLong() - partial.certainCount()
        : Integer.MAX_VALUE;
  }

  /** One of the answer's {@code stats}, or NaN if it has none of that name. */
  double stat(String name) {
    return figures.path("stats").path(name).asDouble(Double.NaN);
  }

  public boolean isComplete() {
    return status == Status.COMPLETE;
  }

  /** Until the reply, whatever it was. */
  public double elapsedMillis() {
    return (endNanos - dueNanos) / 1e6;
  }

  /** Until the cohort was known, which for a miss is never. */
  public double waitMillis() {
    return isComplete() ? elapsedMillis() : Double.POSITIVE_INFINITY;
  }
}
