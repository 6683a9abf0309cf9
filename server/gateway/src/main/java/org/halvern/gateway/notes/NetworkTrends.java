package org.halvern.gateway.notes;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.halvern.model.NameList;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.SortedNames;
import org.halvern.model.query.CodeCounts;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.halvern.node.rpc.Codec;
import org.halvern.node.summaries.FutureEvents;
import org.halvern.node.summaries.SiteTrends;
import org.halvern.node.summaries.Totals;
import org.halvern.node.summaries.TotalsReuse;
import org.halvern.node.summaries.Trend;

/**
 * Every site's trends for the <em>watched</em> codes: the commonest, as many as fit. A code has a
 * <em>place</em> among all codes, and if it is watched a <em>row</em>, which is its rank. Immutable
 * once built.
 */
public final class NetworkTrends {
  public static final NetworkTrends NONE =
      new NetworkTrends(
          new SortedNames(new NameList(), new int[0]), _ -> 0, Set.of(), _ -> Optional.empty(), 0);

  /** As {@link FutureEvents}, at the site that has the most such patients. */
  record Future(String site, int patients, int lastDayOfAll, int lastDayOfAny) {}

  private static final int LARGE_SET = 64;
  private static final int BYTES_PER_FUTURE = 48;

  final IntObjectHashMap<Future> futureByPlace = new IntObjectHashMap<>();
  final List<BirthSamples.Disagreement> disagreements;

  private final SortedNames codes;
  private final int[] rowOfPlace;
  private final int[] placeOfRow;
  private final int[] mostPatientsAtOneSite;
  private final List<SiteColumns> sites = new ArrayList<>();

  /**
   * It holds one site's list at a time.
   *
   * @param codes all of the network's, sorted
   * @param patientsAt for each of their places
   */
  public NetworkTrends(
      SortedNames codes,
      IntToLongFunction patientsAt,
      Set<String> names,
      Function<String, Optional<Totals>> read,
      long heapBytes) {
    this.codes = codes;
    long fitting = heapBytes / SiteColumns.BYTES_PER_ROW / Math.max(1, names.size());
    IntStream watched =
        IntStream.range(0, codes.size())
            .boxed()
            .collect(
                Comparators.greatest(
                    (int) Math.min(codes.size(), fitting),
                    Comparator.<Integer>comparingLong(patientsAt::applyAsLong)))
            .stream()
            .mapToInt(Integer::intValue);
    placeOfRow = IntStream.concat(IntStream.of(-1), watched).toArray();
    rowOfPlace = new int[codes.size()];
    mostPatientsAtOneSite = new int[placeOfRow.length];
    Map<String, Integer> rows = new HashMap<>();
    for (int row = SiteColumns.WHOLE_SITE + 1; row < placeOfRow.length; row++) {
      rowOfPlace[placeOfRow[row]] = row;
      rows.put(codeOf(row), row);
    }
    var births = new BirthSamples();
    for (String name : new TreeSet<>(names)) {
      Totals totals = read.apply(name).orElse(Totals.getDefaultInstance());
      if (!totals.getTrends().isEmpty()) {
        SiteTrends trends = Codec.parseSharing(SiteTrends.parser(), totals.getTrends());
        sites.add(columnsOf(name, TotalsReuse.ofNew(totals), trends, rows));
        trends.getFutureList().forEach(future -> add(name, future, heapBytes / 4));
        births.add(name, trends.getBirths().getSampleList());
      }
    }
    disagreements = births.disagreements();
  }

  private SiteColumns columnsOf(
      String name, TotalsReuse reuse, SiteTrends trends, Map<String, Integer> rows) {
    var site = new SiteColumns(name, reuse, placeOfRow.length);
    site.put(SiteColumns.WHOLE_SITE, trends.getSite());
    site.mostUnlistedPatients = trends.getMostUnlistedPatients();
    site.futureEvents = trends.getFutureEvents();
    site.placeholderBirths = trends.getBirths().getPlaceholders();
    for (Trend trend : trends.getCodesList()) {
      Integer row = rows.get(trend.getCode());
      if (row != null) {
        site.put(row, trend);
        mostPatientsAtOneSite[row] = Math.max(mostPatientsAtOneSite[row], trend.getPatients());
      }
    }
    return site;
  }

  private void add(String site, FutureEvents events, long heapBytes) {
    int place = codes.search(events.getCode());
    Future known = futureByPlace.get(place);
    boolean hasRoom =
        (long) futureByPlace.size() * BYTES_PER_FUTURE < heapBytes
            || (place >= 0 && rowOfPlace[place] != SiteColumns.WHOLE_SITE);
    if (place >= 0 && (known == null ? hasRoom : events.getPatients() > known.patients)) {
      futureByPlace.put(
          place,
          new Future(
              site, events.getPatients(), events.getLastDayOfAll(), events.getLastDayOfAny()));
    }
  }

  public int siteCount() {
    return sites.size();
  }

  /** Those that have events, and whose totals can stand for their versions in the snapshot. */
  List<SiteColumns> sitesOf(Snapshot snapshot) {
    return sites.stream()
        .filter(
            site -> {
              SiteVersion version = snapshot.sites().get(site.name);
              return version != null
                  && site.reuse.isNear(version)
                  && site.patients[SiteColumns.WHOLE_SITE] > 0;
            })
        .toList();
  }

  /** Finds the places of a large set ahead of the notes. They are remembered. */
  public void expect(Selector.Codes set) {
    if (set.set().size() >= LARGE_SET) {
      var _ = placesOf(set);
    }
  }

  /** Of the codes that the selector names. Some may come twice. */
  int[] placesOf(Selector selector) {
    var places = new IntArrayList();
    CodeCounts.forEachRange(
        codes, List.of(selector), (from, to) -> IntStream.range(from, to).forEach(places::add));
    return places.toArray();
  }

  /** The rows of the commonest of these codes. Those that the threshold hides count for nothing. */
  int[] rowsOf(IntStream places, Threshold threshold, int most) {
    return places
        .map(place -> rowOfPlace[place])
        .filter(row -> mostPatientsAtOneSite[row] >= threshold.least())
        .sorted()
        .distinct()
        .filter(
            row -> !threshold.hidesFew() || mostPatientsAtOneSite[row] >= threshold.of(codeOf(row)))
        .limit(most)
        .toArray();
  }

  String codeAt(int place) {
    return codes.get(place);
  }

  /** Empty for the whole site. */
  String codeOf(int row) {
    return row == SiteColumns.WHOLE_SITE ? "" : codes.get(placeOfRow[row]);
  }
}
