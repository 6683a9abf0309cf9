import com.google.common.collect.ImmutableSortedMap;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;
import org.halvern.gateway.notes.*;
import org.halvern.language.ParsedQuery;
import org.halvern.model.*;
import org.halvern.model.query.Threshold;
import org.halvern.node.summaries.*;

/**
 * Times the gateway's table of trends, and the notes of one answer, with one site's real totals
 * standing for every site. Usage: java -Xmx4g -cp JARS TrendScale.java TOTALS_FILE SITES
 */
class TrendScale {
  public static void main(String[] args) throws Exception {
    var body = Envelope.open(Files.readAllBytes(Path.of(args[0]))).orElseThrow();
    body.getInt();
    Totals totals = Totals.parseFrom(body);
    var names = new NameList();
    List<String> commonest = new ArrayList<>();
    List<Long> patients = new ArrayList<>();
    TotalsCall.codesIn(totals).forEachRemaining(row -> {
      names.add(row.getCodeBytes().toByteArray(), 0, row.getCodeBytes().size());
      patients.add(row.getPatients());
      if (commonest.size() < 10_000) commonest.add('"' + row.getCode().replace("\"", "\"\"") + '"');
    });
    int[] order = SortedNames.orderOf(names);
    SiteTrends own = SiteTrends.parseFrom(totals.getTrends());
    System.out.printf("%,d events, %,d codes in %,d bytes; trends of %,d in %,d bytes, left out up to %d patients%n",
        totals.getEvents(), order.length, totals.getCodes().size(), own.getCodesCount(), totals.getTrends().size(), own.getMostUnlistedPatients());
    own = null;
    Map<String, SiteVersion> sites = new TreeMap<>();
    IntStream.range(0, Integer.parseInt(args[1])).forEach(site -> sites.put("s" + site, SiteCalls.decode(totals.getVersion())));
    long heap = Math.min(Runtime.getRuntime().maxMemory() / 8, 1 << 30) / 4, before = used(), start = System.nanoTime();
    var trends = new NetworkTrends(new SortedNames(names, order), place -> patients.get(order[place]), sites.keySet(), _ -> Optional.of(totals), heap);
    System.out.printf("%d sites: built in %.1f s, holds %d MiB%n", sites.size(), (System.nanoTime() - start) / 1e9, (used() - before) >> 20);
    var snapshot = new Snapshot("s", 1, ImmutableSortedMap.copyOf(sites), 0, Snapshot.CURRENT_RULES, new Directory.Place(0, 0, 0));
    for (int codes : new int[] {3, 50, 10_000}) {
      var query = ParsedQuery.parse("LAST (" + String.join(" OR ", commonest.subList(0, codes)) + ")");
      for (Threshold threshold : List.of(Threshold.ANYONE, new Threshold(11, 10, 1))) {
        long[] nanos = new long[codes > 50 ? 30 : 3000];
        for (int lap = 0; lap < nanos.length; lap++) {
          start = System.nanoTime();
          new TotalsNotes(trends, snapshot, threshold, query.codeUses()).sentences(Map.of(), false, 0);
          nanos[lap] = System.nanoTime() - start;
        }
        Arrays.sort(nanos);
        System.out.printf("  %d codes, %s: median %.3f ms%n", codes, threshold.hidesFew() ? "blurred" : "exact", nanos[nanos.length / 2] / 1e6);
      }
    }
  }

  static long used() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
