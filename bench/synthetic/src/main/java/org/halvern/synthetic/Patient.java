package org.halvern.synthetic;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.halvern.model.Times;

/**
 * The outline of one patient: which sites know them, and how many events each has. It is cheap
 * because every site draws it for every patient, to find its own.
 */
public final class Patient {
  /** 2010-01-01. */
  static final long HISTORY_START = 1_262_304_000L;

  /** 2025-01-01. Visits start before it, and the live stream goes on from it. */
  static final long HISTORY_END = 1_735_689_600L;

  static final int CHRONIC_EVERY = 40_000;

  /** Late enough that a demonstration's few thousand patients stay small. */
  static final int FIRST_CHRONIC = 9_999;

  static final int CHRONIC_EVENTS = 200_000;
  static final int MAX_SITES = 40;

  private static final long SECONDS_PER_YEAR = 365 * Times.SECONDS_PER_DAY;
  private static final int MIN_FRAGMENT_EVENTS = 4;
  private static final int MAX_ORDINARY_EVENTS = 40_000;

  /** With the spread and the growth by number of sites, this gives a mean of 500 events. */
  private static final double MEDIAN_EVENTS = 228;

  private static final double EVENTS_SPREAD = 1.1;

  public final int index;
  public final long seed;
  public final long birth;
  public final long activeFrom;
  public final long activeUntil;

  /** The patient's sites; a position in this array is a slot, and slot 0 is their home. */
  public final int[] sites;

  /** By slot. */
  public final int[] eventCounts;

  Patient(int index, long seed, int siteCount, Zipf siteSizes, int thinning) {
    this.index = index;
    this.seed = seed;
    SplittableRandom random = new SplittableRandom(seed);
    boolean chronic = isChronic(index);
    int wanted = chronic ? MAX_SITES : drawSiteCount(random);
    sites = drawSites(random, Math.min(wanted, siteCount), siteSizes);
    eventCounts =
        chronic ? dealEvenly(sites.length) : drawEventCounts(random, wanted, sites.length);
    for (int slot = 0; slot < sites.length; slot++) {
      eventCounts[slot] =
          MIN_FRAGMENT_EVENTS + (eventCounts[slot] - MIN_FRAGMENT_EVENTS) / thinning;
    }
    long activeSeconds = random.nextLong(SECONDS_PER_YEAR, HISTORY_END - HISTORY_START);
    activeUntil =
        random.nextBoolean()
            ? HISTORY_END
            : random.nextLong(HISTORY_START + activeSeconds, HISTORY_END);
    activeFrom = activeUntil - activeSeconds;
    birth =
        Times.startOfDay(
            activeFrom - Times.SECONDS_PER_DAY - random.nextLong(80 * SECONDS_PER_YEAR));
  }

  static boolean isChronic(int index) {
    return index % CHRONIC_EVERY == FIRST_CHRONIC;
  }

  /** The slot of a site, or -1 if it does not know the patient. */
  public int slotOf(int site) {
    for (int slot = 0; slot < sites.length; slot++) {
      if (sites[slot] == site) {
        return slot;
      }
    }
    return -1;
  }

  private static int drawSiteCount(SplittableRandom random) {
    int permille = random.nextInt(1000);
    if (permille < 870) {
      return permille < 450 ? 1 : permille < 720 ? 2 : 3;
    }
    if (permille < 990) {
      return permille < 970 ? random.nextInt(4, 7) : random.nextInt(7, 12);
    }
    return permille < 999 ? 12 : MAX_SITES;
  }

  private static int[] drawSites(SplittableRandom random, int count, Zipf siteSizes) {
    int[] sites = new int[count];
    BitSet taken = new BitSet();
    for (int slot = 0; slot < count; slot++) {
      do {
        sites[slot] = siteSizes.rank(random.nextDouble());
      } while (taken.get(sites[slot]));
      taken.set(sites[slot]);
    }
    return sites;
  }

  /** The total follows the sites wanted, so that a small network has the same mean. */
  private static int[] drawEventCounts(SplittableRandom random, int sitesWanted, int slots) {
    double median = MEDIAN_EVENTS * Math.sqrt(Math.sqrt(sitesWanted));
    double total =
        Math.min(
            MAX_ORDINARY_EVENTS, median * StrictMath.exp(EVENTS_SPREAD * random.nextGaussian()));
    double[] weights = new double[slots];
    double sum = 0;
    for (int slot = 0; slot < slots; slot++) {
      weights[slot] = random.nextDouble(0.2, 1) / (slot + 1);
      sum += weights[slot];
    }
    int[] counts = new int[slots];
    for (int slot = 0; slot < slots; slot++) {
      counts[slot] = MIN_FRAGMENT_EVENTS + (int) (total * weights[slot] / sum);
    }
    return counts;
  }

  private static int[] dealEvenly(int slots) {
    int[] counts = new int[slots];
    for (int slot = 0; slot < slots; slot++) {
      counts[slot] = (CHRONIC_EVENTS + slot) / slots;
    }
    return counts;
  }
}
