package org.halvern.match.merge;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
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

  /** Translating a selector's holders is split into parts, each with a bitmap of the network. */
  private static final int PART_HOLDERS = 500_000;

  /** Translating this many holders costs about as much as leaving one more patient to a share. */
  private static final int HOLDERS_WORTH_A_PATIENT = 4;

  private static final int MOST_PARTS = 8;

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

    List<Selector.Named> codes = plan.codes();
    List<Scatter.Job> jobs = Catalog.jobs(reachable, codes, unitsOf);
    reachable.forEach(site -> addJobs(jobs, site, plan.tracked(), ByteString.EMPTY));
    List<Result> results = scatter.round(jobs, true);
    catalog = Catalog.of(codes, results.subList(0, reachable.size()));
    take(jobs, results, plan.tracked());
    RoaringBitmap left = narrowByTracked();

    List<Integer> rest = plan.positives().stream().skip(plan.tracked().size()).toList();
    if (!rest.isEmpty() && left.getCardinality() >= secondRoundFromPatients) {
      askAmong(left, rest);
      translate(rest);
      left = RoaringBitmap.and(left, feasible());
    }
    feasible = left;
  }

  /** Takes the rarest selectors first, while that pays. The shares rule out by the others. */
  private RoaringBitmap narrowByTracked() {
    RoaringBitmap left = feasible();
    for (int selector :
        plan.positives().stream()
            .limit(plan.tracked().size())
            .sorted(Comparator.comparingLong(leaders::holders))
            .toList()) {
      if (leaders.holders(selector) > HOLDERS_WORTH_A_PATIENT * left.getLongCardinality()) {
        break;
      }
      translate(List.of(selector));
      left = feasible();
    }
    return left;
  }

  private RoaringBitmap feasible() {
    return new Feasibility(anywhere, RoaringBitmap.bitmapOfRange(0, networkPatients))
        .of(plan.stages().getFirst());
  }

  private void askAmong(RoaringBitmap patients, List<Integer> selectors) {
    Dealer dealer = new Dealer(network, patients, 1);
    List<Scatter.Job> jobs = new ArrayList<>();
    for (String site : reachable) {
      ByteString among = Bitmaps.write(dealer.locals(0, site));
      if (!among.isEmpty()) {
        addJobs(jobs, site, selectors, among);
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
  }

  /** Finds who has the selectors at any site. */
  private void translate(List<Integer> selectors) {
    int parts =
        Math.clamp(
            leaders.holders(selectors.getFirst()) / PART_HOLDERS,
            1,
            Math.max(1, MOST_PARTS / selectors.size()));
    network
        .workers()
        .run(
            selectors.size() * parts,
            slice -> {
              int selector = selectors.get(slice / parts);
              anywhere.merge(
                  selector,
                  holdersAmongSites(selector, slice % parts, parts),
                  (left, right) -> RoaringBitmap.or(left, right));
            });
  }

  private RoaringBitmap holders(String site, int selector) {
    return bySite.computeIfAbsent(new Holding(site, selector), _ -> new RoaringBitmap());
  }

  /** The network numbers of the holders at every {@code stride}-th site. */
  private RoaringBitmap holdersAmongSites(int selector, int firstSite, int stride) {
    long[] words = Bitmaps.wordsFor(networkPatients);
    int[] batch = new int[1024];
    for (int next = firstSite; next < network.siteNames().size(); next += stride) {
      String site = network.siteNames().get(next);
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

  /** Deals the patients who could match into shares, which any nodes may merge, and merge again. */
  public List<ShareRequest> shares(int count, Refinement refinement) {
    ShareRequest.Builder common =
        ShareRequest.newBuilder()
            .setPlan(plan.bytes())
            .addAllMaxRuns(refinement.maxRunsFor(plan))
            .addAllMissingSites(missing)
            .addAllLeading(leaders.choose());
    return new Dealer(network, feasible, count).requests(common.build(), this::holdings);
  }

  private Dealer.Holdings holdings(String site) {
    List<RoaringBitmap> holders =
        plan.tracked().stream()
            .map(selector -> bySite.getOrDefault(new Holding(site, selector), new RoaringBitmap()))
            .toList();
    return new Dealer.Holdings(
        holders, missing.contains(site) || plan.hasUntracked() ? Plan.UNTRACKED : 0);
  }

  Plan plan() {
    return plan;
  }

  Scatter scatter() {
    return scatter;
  }
}
