package org.halvern.match.merge;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.ShareRequest;
import org.halvern.match.wire.SitePresence;
import org.roaringbitmap.RoaringBitmap;

/** Deals patients into shares, a block at a time, and finds each share's patients at each site. */
final class Dealer {
  /**
   * By local number, who holds each tracked selector; and the bits that everyone counts as holding.
   */
  record Holdings(List<RoaringBitmap> holders, int alwaysHeld) {}

  /** Enough blocks even the shares out, and long ones keep neighbours at a site together. */
  private static final int BLOCKS_PER_SHARE = 16;

  private static final int MAX_BLOCK_WORDS = 1024;

  private final Network network;
  private final Whereabouts.Index index;
  private final long[][] patients;
  private final long[][] places;

  Dealer(Network network, RoaringBitmap wanted, int shareCount) {
    this.network = network;
    index = network.whereabouts().index(network.snapshot(), network.directory());
    long[] all = Bitmaps.toWords(wanted, network.directory().patientCount());
    int blockWords = Math.clamp(all.length / (BLOCKS_PER_SHARE * shareCount), 1, MAX_BLOCK_WORDS);
    patients = new long[shareCount][];
    places = new long[shareCount][];
    network
        .workers()
        .run(
            shareCount,
            share -> {
              patients[share] = new long[all.length];
              for (int word = share * blockWords;
                  word < all.length;
                  word += shareCount * blockWords) {
                System.arraycopy(
                    all, word, patients[share], word, Math.min(blockWords, all.length - word));
              }
              places[share] = index.placesOf(patients[share]);
            });
  }

  long[] locals(int share, String site) {
    return index.localsOf(patients[share], places[share], site, network);
  }

  List<ShareRequest> requests(ShareRequest common, Function<String, Holdings> holdings) {
    List<String> sites = network.siteNames();
    SitePresence[][] presences = new SitePresence[patients.length][sites.size()];
    network
        .workers()
        .run(
            sites.size(),
            site -> {
              String name = sites.get(site);
              Holdings held = holdings.apply(name);
              long[][] holders =
                  held.holders().stream()
                      .map(bitmap -> Bitmaps.toWords(bitmap, network.patientCount(name)))
                      .toArray(long[][]::new);
              for (int share = 0; share < patients.length; share++) {
                presences[share][site] =
                    presence(name, locals(share, name), holders, held.alwaysHeld());
              }
            });
    return IntStream.range(0, patients.length)
        .mapToObj(
            share ->
                common.toBuilder()
                    .setFeasible(Bitmaps.write(patients[share]))
                    .addAllSites(List.of(presences[share]))
                    .build())
        .toList();
  }

  private static SitePresence presence(
      String site, long[] locals, long[][] holders, int alwaysHeld) {
    ByteSink rows = new ByteSink();
    int count = 0;
    int last = 0;
    for (int word = 0; word < locals.length; word++) {
      for (long left = locals[word]; left != 0; left &= left - 1) {
        int bit = Long.numberOfTrailingZeros(left);
        int held = alwaysHeld;
        for (int selector = 0; selector < holders.length; selector++) {
          held |= (int) ((holders[selector][word] >>> bit) & 1) << selector;
        }
        if (held != 0) {
          int local = word * Long.SIZE + bit;
          rows.writeUnsigned(local - last).writeByte(held);
          last = local;
          count++;
        }
      }
    }
    return SitePresence.newBuilder()
        .setSite(site)
        .setRowCount(count)
        .setRows(rows.toByteString())
        .build();
  }
}
