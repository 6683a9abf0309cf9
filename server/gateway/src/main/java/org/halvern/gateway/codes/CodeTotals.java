package org.halvern.gateway.codes;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.node.summaries.StoredCodes;
import org.halvern.node.summaries.Totals;
import org.halvern.node.summaries.TotalsCall;
import org.halvern.node.summaries.TotalsReuse;

/** Sums the sites' lists of codes in bounded memory. Once that is spent it takes nothing new. */
final class CodeTotals {
  private final Map<String, StoredCode> codes = new HashMap<>();
  private final Set<String> partialSites = new TreeSet<>();
  private final Map<String, TotalsReuse> summed = new HashMap<>();
  private long freeBytes;

  CodeTotals(long heapBytes) {
    this.freeBytes = heapBytes;
  }

  void add(String site, Totals totals) {
    boolean partial = totals.getUnlistedPatients() > 0;
    for (StoredCodes.Code row : PublishedTotals.codesIn(totals)) {
      StoredCode known = codes.get(row.getCode());
      StoredCode sum =
          known == null ? StoredCode.atOneSite(row) : known.plus(StoredCode.atOneSite(row));
      long bytes =
          known != null && known.units().keySet().equals(sum.units().keySet())
              ? 0
              : TotalsCall.heapBytes(row);
      if (bytes <= freeBytes) {
        freeBytes -= bytes;
        codes.put(row.getCode(), sum);
      } else {
        partial = true;
      }
    }
    summed.put(site, TotalsReuse.ofNew(totals));
    if (partial) {
      partialSites.add(site);
    }
  }

  NetworkCodes sum() {
    return new NetworkCodes(codes, partialSites, summed);
  }
}
