package org.halvern.match.merge;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.ShareRequest;
import org.halvern.match.wire.SitePresence;
import org.roaringbitmap.RoaringBitmap;

/** Deals some patients into even shares, in one pass over each site's part of the directory. */
final class Dealer {
  /** The bands are cut into shares by the patients in about this many words of the bitmap. */
  private static final int SAMPLED_WORDS = 4096;

  private final Network network;
  private final long[] wanted;

  /** The patients come as a bitmap of network numbers. */
  Dealer(Network network, long[] wanted) {
    this.network = network;
    this.wanted = wanted;
  }

  /** The local numbers of a site's patients who are wanted. */
  RoaringBitmap wantedAt(String site) {
    int[] numbers = network.directory().networkNumbers(site);
    SetBits everyone = new SetBits(Bitmaps.allOf(network.patientCount(site)));
    RoaringBitmap locals = new RoaringBitmap();
    int[] batch = SetBits.newBatch();
    int[] found = SetBits.newBatch();
    for (int count; (count = everyone.nextBatch(batch)) > 0; ) {
      locals.addN(batch, 0, keepWanted(numbers, batch, count, found));
    }
    return locals;
  }

  /** Keeps the wanted of a batch of local numbers, with their network numbers in {@code found}. */
  private int keepWanted(int[] numbers, int[] batch, int count, int[] found) {
    // Each lookup misses the cache. In a loop of their own, the misses overlap.
    for (int i = 0; i < count; i++) {
      found[i] = numbers[batch[i]];
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int number = found[i];
      batch[kept] = batch[i];
      found[kept] = number;
      kept += (int) (wanted[number >>> 6] >>> number) & 1;
    }
    return kept;
  }

  /** Each share lists its patients at the sites that may hold a selector of theirs. */
  List<ShareRequest> deal(Plan plan, Holders holders, ShareRequest common, int shareCount) {
    Bands.Table bands = network.bands().table(network);
    int[] shareOfBand = shareCount == 1 ? new int[Bands.COUNT] : cut(bands, shareCount);
    List<String> sites = network.largestSitesFirst();
    Rows[][] rows = new Rows[sites.size()][shareCount];
    network
        .workers()
        .run(
            sites.size(),
            site -> {
              String name = sites.get(site);
              Arrays.setAll(rows[site], _ -> new Rows(name, holders.loose(name)));
              boolean holdsAny = plan.hasUntracked() || common.getMissingSitesList().contains(name);
              long[][] tracked =
                  plan.tracked().stream()
                      .map(each -> holders.at(name, each))
                      .toArray(long[][]::new);
              dealSite(name, tracked, holdsAny, bands, shareOfBand, rows[site]);
            });
    return IntStream.range(0, shareCount)
        .mapToObj(
            share ->
                common.toBuilder()
                    .addAllSites(Arrays.stream(rows).map(site -> site[share].finish()).toList())
                    .build())
        .toList();
  }

  private int[] cut(Bands.Table bands, int shareCount) {
    long[] sampled = new long[Bands.COUNT];
    for (int word = 0; word < wanted.length; word += 1 + wanted.length / SAMPLED_WORDS) {
      for (long left = wanted[word]; left != 0; left &= left - 1) {
        sampled[bands.of(word * Long.SIZE + Long.numberOfTrailingZeros(left))]++;
      }
    }
    long all = Arrays.stream(sampled).sum();
    int[] shareOfBand = new int[Bands.COUNT];
    long before = 0;
    for (int band = 0; band < Bands.COUNT; band++) {
      shareOfBand[band] = (int) ((before + sampled[band] / 2) * shareCount / (all + 1));
      before += sampled[band];
    }
    return shareOfBand;
  }

  private void dealSite(
      String site,
      long[][] tracked,
      boolean holdsAny,
      Bands.Table bands,
      int[] shareOfBand,
      Rows[] shares) {
    int patients = network.patientCount(site);
    long[] locals = holdsAny ? Bitmaps.allOf(patients) : Bitmaps.wordsFor(patients);
    for (long[] holders : tracked) {
      Bitmaps.uniteInto(locals, holders);
    }
    int[] numbers = network.directory().networkNumbers(site);
    SetBits candidates = new SetBits(locals);
    int[] batch = SetBits.newBatch();
    int[] shareOfRow = SetBits.newBatch();
    for (int listed; (listed = candidates.nextBatch(batch)) > 0; ) {
      int count = keepWanted(numbers, batch, listed, shareOfRow);
      for (int row = 0; row < count; row++) {
        shareOfRow[row] = shares.length == 1 ? 0 : shareOfBand[bands.of(shareOfRow[row])];
      }
      for (int row = 0; row < count; row++) {
        int local = batch[row];
        int held = holdsAny ? Plan.UNTRACKED : 0;
        for (int selector = 0; selector < tracked.length; selector++) {
          held |= (int) ((tracked[selector][local >>> 6] >>> local) & 1) << selector;
        }
        shares[shareOfRow[row]].add(local, held);
      }
    }
  }

  /** One share's patients at one site. */
  private static final class Rows {
    private final String site;
    private final int loose;
    private final ByteSink bytes = new ByteSink();
    private int count;
    private int lastLocal;

    Rows(String site, int loose) {
      this.loose = loose;
      this.site = site;
    }

    void add(int local, int held) {
      bytes.writeUnsigned(local - lastLocal).writeByte(held);
      lastLocal = local;
      count++;
    }

    SitePresence finish() {
      return SitePresence.newBuilder()
          .setSite(site)
          .setLoose(loose)
          .setRowCount(count)
          .setRows(bytes.toByteString())
          .build();
    }
  }
}
