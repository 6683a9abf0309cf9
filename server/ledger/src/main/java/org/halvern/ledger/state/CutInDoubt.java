package org.halvern.ledger.state;

import org.halvern.ledger.wire.Cut;
import org.halvern.ledger.wire.Doubts;
import org.halvern.ledger.wire.Version;

/**
 * Marks the sites that the ledger cannot vouch for in a snapshot that it hands out. The marks are
 * not stored, since the snapshot is as good as any once those sites are confirmed.
 */
record CutInDoubt(Cut cut, Doubts doubts, KnownSites sites, Corrections corrections) {
  Cut marked() {
    Cut.Builder marked = cut.toBuilder().setCanBeFinished(canBeFinished());
    if (doubts.getDoubtedFromMap().keySet().stream().anyMatch(this::isDoubted)) {
      for (Version.Builder version : marked.getVersionsBuilderList()) {
        String site = version.getSite();
        if (isDoubted(site) || (sites.isKnown(site) && mayWaitOnDoubted(sites.named(site)))) {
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
        && cut.getVersionsList().stream().noneMatch(Version::getUnknown)
        && doubts.getForgottenSitesList().stream().noneMatch(this::isDoubted);
  }

  /** Such a site may have acknowledged events of anyone, which the ledger has forgotten. */
  private boolean isDoubted(String site) {
    return cut.getSequence() >= doubts.getDoubtedFromOrDefault(site, Long.MAX_VALUE);
  }

  /** The doubted site may have completed that correction, so that the part only seems to wait. */
  private boolean mayWaitOnDoubted(Site site) {
    long partsThrough = doubts.getPartsThroughOrDefault(site.name, 0);
    boolean mayLackParts =
        site.lossPending || (site.version.getPoint().getPosition() < partsThrough && !site.retired);
    return mayLackParts || corrections.waitsOn(site, this::isDoubted);
  }
}
