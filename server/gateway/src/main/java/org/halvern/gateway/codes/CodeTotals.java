package org.halvern.gateway.codes;

import java.util.HashMap;
import java.util.Iterator;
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
  private final CodeTable.Sum codes;
  private final Set<String> partialSites = new TreeSet<>();
  private final Map<String, SiteVersion> versions = new HashMap<>();

  /** Only the sites whose common codes all had room. */
  private final Map<String, TotalsReuse> summed = new HashMap<>();

  CodeTotals(long heapBytes) {
    codes = new CodeTable.Sum(heapBytes);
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
      if (!read.apply(site).map(this::addRare).orElse(false)) {
        partialSites.add(site);
      }
    }
  }

  private void addCommon(String site, Totals totals) {
    boolean isWhole = true;
    boolean hasRare = false;
    for (var rows = TotalsCall.codesIn(totals); rows.hasNext() && !hasRare; ) {
      StoredCodes.Code row = rows.next();
      hasRare = !mayBeCommon(row);
      isWhole &= hasRare || codes.add(row);
    }
    // A site leaves out its rarest codes.
    boolean hasUnlisted = totals.getUnlistedPatients() > 0;
    isWhole &= hasRare || !hasUnlisted;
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
  private boolean addRare(Totals totals) {
    boolean isWhole = true;
    for (Iterator<StoredCodes.Code> rows = TotalsCall.codesIn(totals); rows.hasNext(); ) {
      StoredCodes.Code row = rows.next();
      isWhole &= mayBeCommon(row) || codes.add(row);
    }
    return isWhole;
  }

  /** Of the totals that were read. */
  Map<String, SiteVersion> versions() {
    return versions;
  }

  NetworkCodes sum() {
    return new NetworkCodes(codes.table(), partialSites, summed);
  }
}
