package org.halvern.gateway.codes;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.halvern.gateway.privacy.Disclosure;
import org.halvern.model.SiteVersion;
import org.halvern.node.summaries.StoredCodes;
import org.halvern.node.summaries.Totals;
import org.halvern.node.summaries.TotalsCall;
import org.halvern.node.summaries.TotalsReuse;

/** Sums the sites' lists of codes in bounded memory. Once that is spent it takes nothing new. */
final class CodeTotals {
  private final Map<String, StoredCode> codes = new HashMap<>();
  private final Set<String> partialSites = new TreeSet<>();
  private final Map<String, SiteVersion> versions = new HashMap<>();

  /** Only the sites whose common codes all had room. */
  private final Map<String, TotalsReuse> summed = new HashMap<>();

  private long freeBytes;

  CodeTotals(long heapBytes) {
    this.freeBytes = heapBytes;
  }

  /**
   * Codes that may be common come first, from all sites, so that no rare ones crowd them out.
   *
   * @param read gives a site's totals, if it has any
   */
  void addAll(Set<String> sites, Function<String, Optional<Totals>> read) {
    for (String site : sites) {
      read.apply(site).ifPresent(totals -> addCommon(site, totals));
    }
    for (String site : versions.keySet()) {
      List<StoredCodes.Code> rows = read.apply(site).map(PublishedTotals::codesIn).orElse(null);
      if (rows == null || !add(rows.stream().filter(row -> !mayBeCommon(row)).toList())) {
        partialSites.add(site);
      }
    }
  }

  private void addCommon(String site, Totals totals) {
    List<StoredCodes.Code> rows = PublishedTotals.codesIn(totals);
    List<StoredCodes.Code> common = rows.stream().filter(CodeTotals::mayBeCommon).toList();
    // A site leaves out its rarest codes.
    boolean hasUnlisted = totals.getUnlistedPatients() > 0;
    boolean isWhole = add(common) && !(hasUnlisted && common.size() == rows.size());
    TotalsReuse reuse = TotalsReuse.ofNew(totals);
    versions.put(site, reuse.listed());
    if (isWhole) {
      summed.put(site, reuse);
    }
    if (hasUnlisted || !isWhole) {
      partialSites.add(site);
    }
  }

  private static boolean mayBeCommon(StoredCodes.Code row) {
    return row.getPatients() >= Disclosure.MANY;
  }

  /** Whether all had room. */
  private boolean add(List<StoredCodes.Code> rows) {
    boolean partial = false;
    for (StoredCodes.Code row : rows) {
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
    return !partial;
  }

  /** Of the totals that were read. */
  Map<String, SiteVersion> versions() {
    return versions;
  }

  NetworkCodes sum() {
    return new NetworkCodes(codes, partialSites, summed);
  }
}
