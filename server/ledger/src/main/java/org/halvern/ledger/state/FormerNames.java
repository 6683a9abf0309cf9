package org.halvern.ledger.state;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Decides when a name leaves a list that no site keeps any more: an earlier history, or a retired
 * site's. See journal/after-a-second-rebuild.md.
 *
 * @param sparesBounds false for the entries of releases up to 0.4.0
 */
record FormerNames(
    Store store,
    KnownSites sites,
    SnapshotChain chain,
    DirectoryStore directory,
    WithdrawalTable withdrawals,
    boolean sparesBounds) {

  /** Blanks the names that a site has given up. */
  void erase(Site site, List<Integer> ordinals) {
    // An erased patient is in no answer, so no bound needs that name.
    if (directory.erase(site, ordinals).stream()
        .anyMatch(name -> !sparesBounds || !withdrawals.erases(name))) {
      site.lostNamesBlankedThrough = chain.newestSequence();
    }
  }

  /** One site at a time, since it reads all of the site's names while other commands wait. */
  void forgetUnneeded() {
    sites.all().stream()
        .filter(site -> site.forgottenHistories < site.history)
        .filter(chain::hasOnlyPresentHistory)
        .findFirst()
        .ifPresent(
            site -> {
              directory.blankFormer(site, _ -> true);
              site.forgottenHistories = site.history;
            });
  }

  /** A site whose former lists may have the name of an erased patient. */
  Optional<Site> unswept() {
    return sites.all().stream()
        .filter(_ -> withdrawals.id().erased() > 0)
        .filter(
            site -> site.retired || (site.forgottenHistories < site.history && !site.lossPending))
        .filter(site -> !Arrays.equals(store.get(sweptKey(site)), sweepOf(site)))
        .findFirst();
  }

  /** Likewise one site at a time. */
  void sweep() {
    unswept()
        .ifPresent(
            site -> {
              if (site.retired) {
                directory.blankAll(site, withdrawals::erases);
              } else {
                directory.blankFormer(site, withdrawals::erases);
              }
              store.put(sweptKey(site), sweepOf(site));
            });
  }

  /** All that calls for another sweep when it changes. Erasures are never undone. */
  private byte[] sweepOf(Site site) {
    return Bytes.concat(
        Ints.toByteArray(withdrawals.id().erased()),
        Ints.toByteArray(site.retired ? -1 : site.history));
  }

  private static byte[] sweptKey(Site site) {
    return KeySpace.HEAD.key("swept names: " + site.name);
  }
}
