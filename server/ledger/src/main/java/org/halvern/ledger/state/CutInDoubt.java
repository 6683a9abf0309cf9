package org.halvern.ledger.state;

import java.util.Set;
import org.halvern.ledger.wire.Cut;
import org.halvern.ledger.wire.Doubts;
import org.halvern.ledger.wire.Version;

/**
 * Marks the sites that the ledger cannot vouch for in a snapshot that it hands out. The marks are
 * not stored, since the snapshot is as good as any once those sites are confirmed.
 *
 * @param lasting the sites that never will be; see {@link LastingDoubts}
 */
record CutInDoubt(
    Cut cut, Doubts doubts, Set<String> lasting, KnownSites sites, Corrections corrections) {
  Cut marked() {
    Cut.Builder marked = cut.toBuilder().setCanBeFinished(canBeFinished());
    boolean anyDoubted = doubts.getDoubtedFromMap().keySet().stream().anyMatch(this::isDoubted);
    if (anyDoubted || !lasting.isEmpty()) {
      for (Version.Builder version : marked.getVersionsBuilderList()) {
        String site = version.getSite();
        if (lasting.contains(site)
            || isDoubted(site)
            || (anyDoubted && sites.isKnown(site) && mayWaitOnDoubted(sites.named(site)))) {
          version.setUnknown(true);
          if (!cut.getGoneSitesList().contains(site)) {
            marked.addGoneSites(site);
          }
        }
      }
    }
    return marked.build();
  }

  /** A forgotten site needs a rebuild, which makes the snapshot void. */
  private boolean canBeFinished() {
    return cut.getLostSitesCount() == 0
        && lasting.isEmpty()
        && cut.getVersionsList().stream().noneMatch(Version::getUnknown)
        && doubts.getForgottenSitesList().stream().noneMatch(this::isDoubted);
  }

  /** Such a site may have acknowledged events of anyone, which the ledger has forgotten. */
  private boolean isDoubted(String site) {
    return cut.getSequence() >= doubts.getDoubtedFromOrDefault(site, Long.MAX_VALUE);
  }

  /** The doubted site may have completed that correction, so that the part only seems to wait. */
  private boolean mayWaitOnDoubted(Site site) {
    return mayLackParts(site, doubts) || corrections.waitsOn(site, this::isDoubted);
  }

  static boolean mayLackParts(Site site, Doubts doubts) {
    long partsThrough = doubts.getPartsThroughOrDefault(site.name, 0);
    return site.lossPending
        || (site.version.getPoint().getPosition() < partsThrough && !site.retired);
  }
}
