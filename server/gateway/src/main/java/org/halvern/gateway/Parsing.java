package org.halvern.gateway;

import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import org.halvern.language.ParsedQuery;
import org.halvern.language.SavedTexts;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.work.Priority;
import org.halvern.node.work.Scheduler;

/** Parses under the scheduler, which bounds how many megabyte texts are being parsed at once. */
final class Parsing {
  /** What a character of a query costs to parse. It lets short texts pass a queue of long ones. */
  private static final long NANOS_PER_CHARACTER = 1000;

  private Parsing() {}

  /**
   * @param startNanos when the request arrived, which is its place among the work of others
   */
  static ParsedQuery parse(
      Scheduler scheduler, String text, SavedTexts saved, long startNanos, Deadline deadline) {
    AtomicReference<ParsedQuery> parsed = new AtomicReference<>();
    try {
      scheduler
          .job(new Priority(startNanos, NANOS_PER_CHARACTER * text.length()), deadline::passed)
          .run(1, _ -> parsed.set(ParsedQuery.parse(text, saved)));
    } catch (CancellationException e) {
      if (!deadline.passed()) {
        throw e;
      }
      throw new Refusal(
          ErrorCode.OUT_OF_TIME,
          "the query's time limit passed before this gateway could read it; try again");
    }
    return Objects.requireNonNull(parsed.get());
  }
}
