package org.halvern.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.ledger.wire.AcceptLoss;
import org.halvern.ledger.wire.MergesAtLoss;
import org.halvern.ledger.wire.Point;
import org.halvern.ledger.wire.Recoveries;
import org.halvern.ledger.wire.Report;
import org.halvern.model.Refusal;

/**
 * Keeps track of whether each site's links between records can be relied on.
 *
 * <pre>
 * sound --accept-loss, if links or a share may be lost--> recovering
 * sound --it was restored, and lacks a share that a returning site has--> recovering
 * recovering --finish-recovery--> linking
 * unheard --it has reported since a rebuild--> linking
 * linking --the withdrawals are carried over, or it has no links--> sound
 * </pre>
 *
 * Only a sound site is in answers. See journal/a-site-that-recovers.md.
 */
public final class LinkStates {
  /**
   * What a withdrawal must know beyond the links themselves.
   *
   * @param unknown the sites, retired ones too, whose links neither they nor the ledger can tell
   * @param unready the sites of which the ledger cannot tell yet whether they are recovering
   * @param linking the sites whose links the ledger's copy may lack
   * @param withOtherIds the sites at which a source has changed {@code --ids}, or may have in
   *     writes that were lost
   */
  public record Summary(
      Set<String> unknown,
      Set<String> unready,
      Set<String> recovering,
      Set<String> linking,
      Set<String> withOtherIds) {}

  private static final byte[] FORGOTTEN = KeySpace.HEAD.key("retired sites with lost links");

  private final Store store;
  private final KnownSites sites;
  private final Recovery recovery;
  private final LinkCopies copies;

  LinkStates(Store store, KnownSites sites, Recovery recovery, LinkCopies copies) {
    this.store = store;
    this.sites = sites;
    this.recovery = recovery;
    this.copies = copies;
  }

  Summary summary() {
    var summary =
        new Summary(
            forgotten(), new TreeSet<>(), new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
    for (Site site : sites.all()) {
      if (hasUnknownLinks(site) || recovery.awaitsAcceptance(site.name)) {
        summary.unknown.add(site.name);
      }
      if (site.unheard || recovery.awaitsAcceptance(site.name)) {
        summary.unready.add(site.name);
      }
      if (site.isRecovering()) {
        summary.recovering.add(site.name);
      }
      if (site.linking) {
        summary.linking.add(site.name);
      }
      if (site.recoverySteps > 0 || (site.ties != null && site.ties.getHasChangedIds())) {
        summary.withOtherIds.add(site.name);
      }
    }
    return summary;
  }

  private static boolean hasUnknownLinks(Site site) {
    return site.unheard || site.isRecovering() || (site.retired && site.linking);
  }

  /** The site's log outlasts the ledger, so a recovery does too. */
  void noteReport(Site site, Report report, boolean wasUnheard) {
    site.recoverySteps = Math.max(site.recoverySteps, report.getEnrolment().getRecoverySteps());
    if (report.hasTies() && !site.behind && report.getPoint().equals(site.point)) {
      site.ties = report.getTies();
      site.linking &= report.getTies().getHasLinks();
      if (wasUnheard) {
        beginLinking(site);
      }
      if (wasUnheard || recovery.doubtedFrom().containsKey(site.name)) {
        recoverLostShares();
      }
    }
  }

  /**
   * A loss may have been accepted while only silent sites knew of a deal. This needs nothing but
   * the sites' reports, so it outlasts another loss of the ledger.
   */
  private void recoverLostShares() {
    List<Site> heard = sites.all().stream().filter(site -> !site.retired && !site.unheard).toList();
    if (heard.stream().anyMatch(site -> site.ties != null && site.ties.getHasShares())) {
      heard.stream()
          .filter(site -> site.losses > 0 && site.recoverySteps == 0)
          .filter(site -> site.ties != null && !site.ties.getHasShares())
          .forEach(site -> beginRecovery(site, 0));
    }
  }

  /**
   * Whether the copy has every merge that the site has, and is no older than its backup. A load's
   * merges are copied before it counts, so that holds of any place which the site has reported.
   */
  boolean isCopyWhole(Site site, Point restored) {
    return !site.unheard
        && (site.isRecovering()
            ? copies.wasWholeAt(site.name, site.losses)
            : !site.linking && restored.getPosition() <= site.point.getPosition());
  }

  /** For a loss that has just been accepted, before the recovery that it calls for has begun. */
  void offerMerges(Site site, AcceptLoss loss) {
    if (!site.isRecovering()) {
      copies.dropDue(site.name);
    }
    if (site.isRecovering() || loss.getRecoverySteps() > 0) {
      copies.noteWholeAt(site.name, site.losses);
    }
  }

  MergesAtLoss mergesAtLoss(Site site) {
    return site.isRecovering() && !site.unheard && copies.wasWholeAt(site.name, site.losses)
        ? copies.atLoss(site.name, site.losses)
        : MergesAtLoss.getDefaultInstance();
  }

  void beginRecovery(Site site, int leastSteps) {
    site.recoverySteps = Recoveries.begunFrom(Math.max(site.recoverySteps, leastSteps));
  }

  void finishRecovery(Site site) {
    if (site.lossPending || site.unheard) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "site %s has yet to report what it holds; start all of its replicas"
              .formatted(site.name));
    } else if (site.isRecovering()) {
      site.recoverySteps++;
      beginLinking(site);
    }
  }

  private void beginLinking(Site site) {
    site.linking = site.ties != null && site.ties.getHasLinks();
    copies.outdate(site.name, recovery.epochStart());
  }

  /** Release 0.5.0 set right some effects of such restores by itself, which this one does not. */
  void takeOverRestores() {
    for (Site site : sites.all()) {
      if (copies.dropPartings(site.name) && !site.retired) {
        beginRecovery(site, 0);
      }
    }
  }

  /** The sites of a deal all have its merges, and only those that stay can hear of a parting. */
  void beforeRetiring(Site site) {
    if (hasOnlyDealtMerges(site)) {
      sites
          .activeWhere(other -> !other.equals(site) && hasOnlyDealtMerges(other))
          .forEach(heir -> copies.leaveTo(heir, site.name));
    }
  }

  private static boolean hasOnlyDealtMerges(Site site) {
    return site.ties != null && site.ties.getHasOnlyDealtMerges() && !hasUnknownLinks(site);
  }

  /** Every node remembers these, so that a ledger which has lost its disks learns of them. */
  Set<String> retiredWithLinks() {
    Set<String> names = forgotten();
    sites.all().stream()
        .filter(site -> site.retired && (hasUnknownLinks(site) || copies.hasAnyOf(site.name)))
        .forEach(site -> names.add(site.name));
    return names;
  }

  void noteRetiredWithLinks(Collection<String> remembered) {
    Set<String> names = forgotten();
    remembered.stream().filter(name -> !sites.isRetired(name)).forEach(names::add);
    store.put(FORGOTTEN, String.join("\n", names).getBytes(UTF_8));
  }

  private Set<String> forgotten() {
    var text = new String(Objects.requireNonNullElse(store.get(FORGOTTEN), new byte[0]), UTF_8);
    return new TreeSet<>(Splitter.on('\n').omitEmptyStrings().splitToList(text));
  }
}
