package org.halvern.match.merge;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.PresenceTask;
import org.halvern.match.wire.Result;
import org.halvern.match.wire.ShareRequest;
import org.halvern.match.wire.SitePresence;
import org.halvern.match.wire.Task;
import org.halvern.model.query.Selector;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * A query's first round: who has which selectors, at which sites. No instant is revealed, and most
 * patients are ruled out. A missing site counts as holding every selector for all its patients.
 */
public final class Presence {
  private static final int SLICE_PATIENTS = 1 << 17;

  /** With fewer patients left, summarizing them is quicker than one more round. */
  private static final int SECOND_ROUND_FROM_PATIENTS = 5_000;

  private record Holding(String site, int selector) {}

  private final Plan plan;
  private final Network network;
  private final Set<String> missing;
  private final List<String> reachable;
  private final Scatter scatter;
  private final int networkPatients;
  private final Map<Holding, RoaringBitmap> bySite = new HashMap<>();
  private final Map<Integer, RoaringBitmap> anywhere = new ConcurrentHashMap<>();
  private final Leaders leaders;
  private final Catalog catalog;
  private final RoaringBitmap feasible;

  /**
   * Asks the sites that are not {@code missing}, and waits for them.
   *
   * @param unitsOf the codes whose units the {@link #catalog} should list
   */
  public static Presence gather(
      Plan plan, Set<Selector.Named> unitsOf, Network network, Set<String> missing) {
    return new Presence(plan, unitsOf, network, missing, SECOND_ROUND_FROM_PATIENTS);
  }

  Presence(
      Plan plan,
      Set<Selector.Named> unitsOf,
      Network network,
      Set<String> missing,
      int secondRoundFromPatients) {
    this.plan = plan;
    this.network = network;
    this.missing = Set.copyOf(missing);
    reachable = network.siteNames().stream().filter(site -> !missing.contains(site)).toList();
    scatter = new Scatter(plan, network);
    leaders = new Leaders(plan);
    networkPatients = network.directory().patientCount();
    Feasibility feasibility =
        new Feasibility(anywhere, RoaringBitmap.bitmapOfRange(0, networkPatients));

    List<Selector.Named> codes = plan.codes();
    List<Scatter.Job> jobs = Catalog.jobs(reachable, codes, unitsOf);
    reachable.forEach(site -> addJobs(jobs, site, plan.tracked(), ByteString.EMPTY));
    List<Result> results = scatter.round(jobs, true);
    catalog = Catalog.of(codes, results.subList(0, reachable.size()));
    take(jobs, results, plan.tracked());
    RoaringBitmap left = feasibility.of(plan.stages().getFirst());

    List<Integer> rest = plan.positives().stream().skip(plan.tracked().size()).toList();
    if (!rest.isEmpty() && left.getCardinality() >= secondRoundFromPatients) {
      askAmong(left, rest);
      left = RoaringBitmap.and(left, feasibility.of(plan.stages().getFirst()));
    }
    feasible = left;
  }

  private void askAmong(RoaringBitmap patients, List<Integer> selectors) {
    long[] wanted = Bitmaps.toWords(patients, networkPatients);
    ByteString[] among = new ByteString[reachable.size()];
    network
        .workers()
        .run(
            among.length,
            site -> {
              int[] numbers = network.directory().networkNumbers(reachable.get(site));
              int count = network.patientCount(reachable.get(site));
              long[] locals = Bitmaps.wordsFor(count);
              for (int local = 0; local < count; local++) {
                if (Bitmaps.get(wanted, numbers[local])) {
                  Bitmaps.set(locals, local);
                }
              }
              among[site] = Bitmaps.write(locals);
            });
    List<Scatter.Job> jobs = new ArrayList<>();
    for (int site = 0; site < among.length; site++) {
      if (!among[site].isEmpty()) {
        addJobs(jobs, reachable.get(site), selectors, among[site]);
      }
    }
    take(jobs, scatter.round(jobs, false), selectors);
  }

  private void addJobs(
      List<Scatter.Job> jobs, String site, List<Integer> selectors, ByteString among) {
    int[] borders = scatter.laneBorders(site);
    RoaringBitmap only = Bitmaps.read(among);
    for (int lane = 0; lane + 1 < borders.length; lane++) {
      for (int from = borders[lane]; from < borders[lane + 1]; from += SLICE_PATIENTS) {
        int to = Math.min(from + SLICE_PATIENTS, borders[lane + 1]);
        ByteString slice = Bitmaps.write(only.selectRange(from, to));
        if (!among.isEmpty() && slice.isEmpty()) {
          continue;
        }
        PresenceTask.Builder task =
            PresenceTask.newBuilder()
                .addAllSelectors(selectors)
                .setFromPatient(from)
                .setToPatient(to)
                .setAmong(slice)
                .setSitePatients(network.patientCount(site));
        jobs.add(new Scatter.Job(site, lane, Task.newBuilder().setPresence(task).build()));
      }
    }
  }

  private void take(List<Scatter.Job> jobs, List<Result> results, List<Integer> selectors) {
    for (int job = 0; job < jobs.size(); job++) {
      for (int i = 0; i < results.get(job).getHoldersCount(); i++) {
        RoaringBitmap holders = Bitmaps.read(results.get(job).getHolders(i));
        holders(jobs.get(job).site(), selectors.get(i)).or(holders);
        leaders.count(selectors.get(i), holders.getCardinality(), results.get(job).getEvents(i));
      }
    }
    List<Integer> positives =
        selectors.stream().filter(selector -> plan.usage(selector).positive()).toList();
    network
        .workers()
        .run(
            positives.size(),
            i -> anywhere.put(positives.get(i), holdersAnywhere(positives.get(i))));
  }

  private RoaringBitmap holders(String site, int selector) {
    return bySite.computeIfAbsent(new Holding(site, selector), _ -> new RoaringBitmap());
  }

  private RoaringBitmap holdersAnywhere(int selector) {
    long[] words = Bitmaps.wordsFor(networkPatients);
    int[] batch = new int[1024];
    for (String site : network.siteNames()) {
      RoaringBitmap locals =
          missing.contains(site)
              ? RoaringBitmap.bitmapOfRange(0, network.patientCount(site))
              : bySite.get(new Holding(site, selector));
      if (locals == null) {
        continue;
      }
      int[] numbers = network.directory().networkNumbers(site);
      for (BatchIterator batches = locals.getBatchIterator(); batches.hasNext(); ) {
        for (int i = 0, count = batches.nextBatch(batch); i < count; i++) {
          Bitmaps.set(words, numbers[batch[i]]);
        }
      }
    }
    return BitSetUtil.bitmapOf(words);
  }

  public Catalog catalog() {
    return catalog;
  }

  /** How many patients the shares must decide. */
  public int feasibleCount() {
    return feasible.getCardinality();
  }

  /** Patients with a tracked selector: a lower bound on the query's candidates. */
  public int candidateCount() {
    return RoaringBitmap.or(anywhere.values().iterator()).getCardinality();
  }

  /** Deals the patients who could match into shares, which any nodes may merge, and merge again. */
  public List<ShareRequest> shares(int count, Refinement refinement) {
    ShareRequest.Builder common =
        ShareRequest.newBuilder()
            .setPlan(plan.bytes())
            .addAllMaxRuns(refinement.maxRuns())
            .addAllMissingSites(missing)
            .addAllLeading(leaders.choose());
    for (String site : reachable) {
      SitePresence.Builder presence = common.addSitesBuilder().setSite(site);
      plan.tracked()
          .forEach(selector -> presence.addHolders(Bitmaps.write(holders(site, selector))));
    }
    long[] words = Bitmaps.toWords(feasible, networkPatients);
    List<ShareRequest> shares = new ArrayList<>();
    long[] dealt = new long[words.length];
    for (int share = 0; share < count; share++) {
      Arrays.fill(dealt, 0);
      for (int word = share; word < words.length; word += count) {
        dealt[word] = words[word];
      }
      shares.add(common.setFeasible(Bitmaps.write(dealt)).build());
    }
    return shares;
  }

  Plan plan() {
    return plan;
  }

  Scatter scatter() {
    return scatter;
  }
}
