package org.halvern.match.wire;

import java.util.List;

/**
 * One round's call to one site, about the patients of some ranges. Any replica that has the version
 * gives a true reply, and keeps nothing that it could not work out again.
 *
 * @param plan empty once the site has probably got it
 * @param ranksDigest of how many patients the site has in each range, lest the two ends differ
 * @param salt makes the keys of codes differ from one query to the next
 * @param probes the plan's probes of events that are to be answered, as a {@link Sets set}
 * @param census whether its other probes are
 * @param withdrawn for a census with coverage: the range and rank of each patient to leave out
 * @param opening whether it is the first round
 */
public record Request(
    String planDigest,
    Slice plan,
    int fromRange,
    int toRange,
    int patientCount,
    long ranksDigest,
    long salt,
    Slice probes,
    boolean census,
    Slice withdrawn,
    boolean opening,
    List<Question> questions) {
  /**
   * @param patients {@link Sections}: a set of ranks, and then for each its focus if the ask has
   *     one, and its interleaved weeks if it has those
   */
  public record Question(int unit, Ask ask, Slice patients) {}

  public int rangeCount() {
    return toRange - fromRange;
  }

  public Request withPlan(String digest, Slice bytes) {
    return new Request(
        digest,
        bytes,
        fromRange,
        toRange,
        patientCount,
        ranksDigest,
        salt,
        probes,
        census,
        withdrawn,
        opening,
        questions);
  }
}
