package org.halvern.match.merge;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.MatchReply;
import org.halvern.match.wire.MatchRequest;
import org.halvern.match.wire.Result;
import org.halvern.match.wire.SummaryTask;
import org.halvern.match.wire.Task;

/** Sends rounds of tasks to the sites, and counts what they cost. */
final class Scatter {
  /** Below this a second replica costs more in calls than it saves in time. */
  private static final int MIN_LANE_PATIENTS = 150_000;

  /** Smaller plans go with every request, which spares a replica that has not seen one a trip. */
  private static final int ALWAYS_SENT_PLAN_BYTES = 4096;

  /** Keeps a request, and the reply to it, well inside a message's limit. */
  private static final int MAX_REQUEST_PATIENTS = 1 << 17;

  /** Where K is over 8, a patient counts for more, and at most for this many. */
  private static final int MOST_PATIENT_WEIGHT = 16;

  record Job(String site, int lane, Task task) {}

  private record Destination(String site, int lane) {}

  private final Plan plan;
  private final Network network;
  private int rounds;
  private long replyBytes;

  Scatter(Plan plan, Network network) {
    this.plan = plan;
    this.network = network;
  }

  /** The first local number of each of a site's lanes, a multiple of 64; then its patient count. */
  int[] laneBorders(String site) {
    int patients = network.patientCount(site);
    int lanes = Math.clamp(patients / MIN_LANE_PATIENTS, 1, network.sites().replicaCount(site));
    int[] borders = new int[lanes + 1];
    for (int lane = 1; lane < lanes; lane++) {
      borders[lane] = (int) ((long) patients * lane / lanes) & -Long.SIZE;
    }
    borders[lanes] = patients;
    return borders;
  }

  /** Returns each job's result, in order. */
  List<Result> round(List<Job> jobs, boolean sitesLackPlan) {
    List<List<Integer>> groups = group(jobs);
    boolean withPlan = sitesLackPlan || plan.bytes().size() <= ALWAYS_SENT_PLAN_BYTES;
    Result[] results = new Result[jobs.size()];
    List<List<Integer>> unanswered = ask(jobs, groups, withPlan, results);
    checkState(ask(jobs, unanswered, true, results).isEmpty(), "a site ignored the plan");
    return List.of(results);
  }

  private static List<List<Integer>> group(List<Job> jobs) {
    Map<Destination, List<Integer>> byDestination = new LinkedHashMap<>();
    for (int job = 0; job < jobs.size(); job++) {
      Destination destination = new Destination(jobs.get(job).site(), jobs.get(job).lane());
      byDestination.computeIfAbsent(destination, _ -> new ArrayList<>()).add(job);
    }
    List<List<Integer>> groups = new ArrayList<>();
    for (List<Integer> all : byDestination.values()) {
      int first = 0;
      int patients = 0;
      for (int next = 1; next <= all.size(); next++) {
        SummaryTask task = jobs.get(all.get(next - 1)).task().getSummary();
        patients +=
            task.getPatientCount() * Math.clamp(task.getMaxRuns() / 8, 1, MOST_PATIENT_WEIGHT);
        if (patients >= MAX_REQUEST_PATIENTS || next == all.size()) {
          groups.add(all.subList(first, next));
          first = next;
          patients = 0;
        }
      }
    }
    return groups;
  }

  /** Returns the groups whose replica did not know the plan. */
  private List<List<Integer>> ask(
      List<Job> jobs, List<List<Integer>> groups, boolean withPlan, Result[] results) {
    if (groups.isEmpty()) {
      return groups;
    }
    List<Sites.Ask> asks = new ArrayList<>();
    for (List<Integer> group : groups) {
      MatchRequest.Builder request = MatchRequest.newBuilder().setPlanDigest(plan.digest());
      if (withPlan) {
        request.setPlan(plan.bytes());
      }
      group.forEach(job -> request.addTasks(jobs.get(job).task()));
      Job first = jobs.get(group.getFirst());
      asks.add(new Sites.Ask(first.site(), first.lane(), request.build()));
    }
    List<MatchReply> replies = network.sites().ask(asks);
    rounds++;
    List<List<Integer>> unanswered = new ArrayList<>();
    for (int i = 0; i < groups.size(); i++) {
      MatchReply reply = replies.get(i);
      List<Integer> group = groups.get(i);
      replyBytes += reply.getSerializedSize();
      if (reply.getPlanUnknown()) {
        unanswered.add(group);
        continue;
      }
      checkState(reply.getResultsCount() == group.size(), "a site skipped a task");
      for (int task = 0; task < group.size(); task++) {
        results[group.get(task)] = reply.getResults(task);
      }
    }
    return unanswered;
  }

  int rounds() {
    return rounds;
  }

  long replyBytes() {
    return replyBytes;
  }
}
