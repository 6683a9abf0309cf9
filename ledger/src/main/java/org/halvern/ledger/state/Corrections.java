package org.halvern.ledger.state;

import static org.halvern.ledger.wire.Outcome.State.DROPPED;
import static org.halvern.ledger.wire.Outcome.State.RELEASED;
import static org.halvern.ledger.wire.Outcome.State.WAITING;

import java.util.List;
import java.util.Set;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Part;
import org.halvern.ledger.wire.StoredCorrection;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Decides cross-site corrections. The first part to arrive fixes the list of sites, and each site's
 * first part fixes its content; a part that disagrees is dropped alone.
 *
 * <pre>
 * unknown --first part--> WAITING --last part--> RELEASED
 * unknown, WAITING --withdrawal, or one of its sites retires--> DROPPED
 * </pre>
 *
 * Both ends are final and are remembered for good, so a late part gets the same answer.
 */
final class Corrections {
  private final Store store;
  private final Sites sites;

  Corrections(Store store, Sites sites) {
    this.store = store;
    this.sites = sites;
  }

  /** Takes in a part that is new to the site, and adds every site that it releases to changed. */
  void admit(Site site, Part part, Set<Site> changed) {
    String id = part.getCorrectionId();
    Outcome outcome = Outcome.newBuilder().setStamp(part.getStamp()).setCorrectionId(id).build();
    StoredCorrection correction = find(id);
    if (correction == null) {
      correction = StoredCorrection.newBuilder().addAllSites(part.getSitesList()).build();
    }
    String objection = objection(correction, site, part);
    if (objection != null) {
      site.parts.put(
          part.getStamp(), outcome.toBuilder().setState(DROPPED).setReason(objection).build());
      return;
    }
    StoredCorrection.Builder next =
        correction.toBuilder().putContentHashes(site.name, part.getContentHash());
    if (next.getContentHashesCount() == next.getSitesCount()) {
      next.setState(RELEASED);
    }
    site.parts.put(part.getStamp(), outcome);
    save(id, next.build(), changed);
  }

  void withdraw(Site site, String id) {
    StoredCorrection correction = find(id);
    if (correction == null) {
      // Its parts may still be on their way, and must find it withdrawn.
      correction = StoredCorrection.getDefaultInstance();
    } else if (correction.getState() == DROPPED) {
      return;
    } else if (correction.getState() == RELEASED) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "the correction has taken effect; undo it with another that has higher revisions");
    } else if (!correction.getSitesList().contains(site.name)) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "the correction is between sites " + correction.getSitesList() + "; withdraw it there");
    }
    drop(id, correction, "the correction was withdrawn; use a new correction id");
  }

  /** Drops every waiting correction that the retired site is part of. */
  void abandon(Site retired) {
    for (Site site : sites.all()) {
      for (Outcome part : List.copyOf(site.parts.values())) {
        StoredCorrection correction = waiting(part);
        if (correction != null && correction.getSitesList().contains(retired.name)) {
          drop(part.getCorrectionId(), correction, "site " + retired.name + " was retired");
        }
      }
    }
  }

  /** Forgets the site's parts, so that a correction waits again for any that it has lost. */
  void forgetParts(Site site) {
    List<Outcome> parts = List.copyOf(site.parts.values());
    site.parts.clear();
    for (Outcome part : parts) {
      StoredCorrection correction = waiting(part);
      if (correction != null) {
        save(part.getCorrectionId(), correction.toBuilder().removeContentHashes(site.name).build());
      }
    }
  }

  private @Nullable String objection(StoredCorrection correction, Site site, Part part) {
    if (correction.getState() == DROPPED) {
      return correction.getReason();
    }
    if (!Set.copyOf(correction.getSitesList()).equals(Set.copyOf(part.getSitesList()))) {
      return "another part of the correction names the sites " + correction.getSitesList();
    }
    if (correction.getContentHashesOrDefault(site.name, part.getContentHash())
        != part.getContentHash()) {
      return "this site already has a part of the correction, with other events";
    }
    if (correction.getState() == WAITING) {
      for (String name : part.getSitesList()) {
        if (!sites.isActive(name)) {
          return "the correction names site " + name + ", which is not in the network";
        }
      }
    }
    return null;
  }

  private void drop(String id, StoredCorrection correction, String reason) {
    save(id, correction.toBuilder().setState(DROPPED).setReason(reason).build());
  }

  /** For changes that release nothing, and so leave every site's contents as they were. */
  private void save(String id, StoredCorrection correction) {
    save(id, correction, Set.of());
  }

  /** Stores the correction and brings the outcome of each of its waiting parts up to date. */
  private void save(String id, StoredCorrection correction, Set<Site> released) {
    store.put(Table.CORRECTIONS.key(id), correction);
    List<String> absent =
        correction.getSitesList().stream()
            .filter(name -> !correction.containsContentHashes(name))
            .toList();
    for (String name : correction.getContentHashesMap().keySet()) {
      Site site = sites.named(name);
      for (var entry : site.parts.entrySet()) {
        Outcome part = entry.getValue();
        if (part.getState() == WAITING && part.getCorrectionId().equals(id)) {
          entry.setValue(
              part.toBuilder()
                  .setState(correction.getState())
                  .setReason(correction.getReason())
                  .clearWaitingFor()
                  .addAllWaitingFor(absent)
                  .build());
          if (correction.getState() == RELEASED) {
            released.add(site);
          }
        }
      }
    }
  }

  /** The correction, if both it and this part of it still wait. */
  private @Nullable StoredCorrection waiting(Outcome part) {
    StoredCorrection correction = part.getState() == WAITING ? find(part.getCorrectionId()) : null;
    return correction != null && correction.getState() == WAITING ? correction : null;
  }

  private @Nullable StoredCorrection find(String id) {
    return store.get(Table.CORRECTIONS.key(id), StoredCorrection.parser());
  }
}
