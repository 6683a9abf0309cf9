package org.halvern.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.halvern.ledger.wire.Outcome.State.DROPPED;
import static org.halvern.ledger.wire.Outcome.State.RELEASED;
import static org.halvern.ledger.wire.Outcome.State.WAITING;

import com.google.common.collect.Iterables;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.halvern.ledger.wire.Outcome;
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
 * Both ends are final. Sites log them too, so nothing is decided while one of a correction's sites
 * may know an outcome that the ledger does not.
 */
final class Corrections {
  private final Store store;
  private final KnownSites sites;
  private final Predicate<Site> isCurrent;
  private final BiPredicate<Site, Long> isNewPart;

  /**
   * @param isCurrent whether the ledger has all that the site has logged of its corrections
   * @param isNewPart whether the site's part with that stamp is later than all that the ledger may
   *     have forgotten
   */
  Corrections(
      Store store, KnownSites sites, Predicate<Site> isCurrent, BiPredicate<Site, Long> isNewPart) {
    this.isNewPart = isNewPart;
    this.store = store;
    this.sites = sites;
    this.isCurrent = isCurrent;
  }

  /** Takes in a part that is new to the site. {@link #releaseIfWhole} comes next. */
  void admit(Site site, Outcome part) {
    String id = part.getCorrectionId();
    StoredCorrection correction =
        find(id)
            .orElseGet(
                () -> StoredCorrection.newBuilder().addAllSites(part.getSitesList()).build());
    Outcome waiting = Outcome.newBuilder().setStamp(part.getStamp()).setCorrectionId(id).build();
    String objection = objection(correction, site, part);
    if (objection != null) {
      site.parts.put(
          waiting.toBuilder()
              .setState(DROPPED)
              .setReason(objection)
              .setWhole(correction.getState() == DROPPED)
              .build());
    } else {
      site.parts.put(waiting);
      save(id, correction.toBuilder().putContentHashes(site.name, part.getContentHash()).build());
    }
  }

  /** Releases the correction if every part is here, and returns the sites whose parts now show. */
  Set<Site> releaseIfWhole(String id) {
    return find(id)
        .filter(correction -> correction.getState() == WAITING && awaited(correction).isEmpty())
        .map(correction -> save(id, correction.toBuilder().setState(RELEASED).build()))
        .orElse(Set.of());
  }

  /**
   * Takes in an outcome that a site has logged, which is news only to a rebuilt ledger. Returns the
   * sites whose parts now show.
   */
  Set<Site> noteSettled(Site site, Outcome outcome) {
    String id = outcome.getCorrectionId();
    site.parts.remove(outcome.getStamp());
    site.untold.remove(id);
    // At any other time the ledger is right, so one site's note must not decide for the others.
    if (!site.unheard) {
      return Set.of();
    }
    StoredCorrection known = find(id).orElse(StoredCorrection.getDefaultInstance());
    if (outcome.getState() == RELEASED && known.getState() != DROPPED) {
      return save(
          id,
          known.toBuilder()
              .setState(RELEASED)
              .clearSites()
              .addAllSites(outcome.getSitesList())
              .putContentHashes(site.name, outcome.getContentHash())
              .build());
    }
    if (outcome.getWhole() && known.getState() == WAITING) {
      drop(id, known, outcome.getReason());
    }
    return Set.of();
  }

  /** Withdraws the correction unless it has taken effect, and returns its final outcome. */
  Outcome withdraw(Site site, String id) {
    // If it is unknown, its parts may still be on their way, and must find it withdrawn.
    StoredCorrection correction = find(id).orElse(StoredCorrection.getDefaultInstance());
    if (correction.getState() != DROPPED
        && correction.getSitesCount() > 0
        && !correction.getSitesList().contains(site.name)) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "the correction is between sites " + correction.getSitesList() + "; withdraw it there");
    }
    if (correction.getState() == WAITING) {
      List<String> mayKnowMore = hasOnlyNewParts(site, id) ? List.of() : correction.getSitesList();
      for (String name : Iterables.concat(List.of(site.name), mayKnowMore)) {
        if (sites.isActive(name) && !isCurrent.test(sites.named(name))) {
          throw new Refusal(
              Refusal.Kind.UNAVAILABLE,
              "the ledger must hear from site "
                  + name
                  + " first, where the correction may have taken effect; ask again");
        }
      }
      drop(id, correction, "the correction was withdrawn; use a new correction id");
    }
    return outcome(id, find(id).orElseThrow(), site);
  }

  private boolean hasOnlyNewParts(Site site, String id) {
    List<Outcome> parts = site.parts.waitingFor(id);
    return !parts.isEmpty()
        && parts.stream().allMatch(part -> isNewPart.test(site, part.getStamp()));
  }

  /** The part as it stands, with the sites that it waits for. */
  Outcome describe(Outcome part) {
    return waiting(part)
        .map(
            correction ->
                part.toBuilder().clearWaitingFor().addAllWaitingFor(awaited(correction)).build())
        .orElse(part);
  }

  /** Drops the retired site's waiting corrections, each once its other sites have been heard. */
  void abandonOnceHeard(Site retired) {
    Predicate<String> isHeard = name -> !sites.isActive(name) || isCurrent.test(sites.named(name));
    abandon(retired, correction -> correction.getSitesList().stream().allMatch(isHeard));
    retired.abandoning = !sites.all().stream().map(site -> site.name).allMatch(isHeard);
  }

  /**
   * The sites that would lose a correction with this retired one if the ledger were rebuilt now,
   * since they have yet to log that it took effect.
   */
  List<String> unloggedAt(Site retired) {
    if (!retired.retired) {
      return List.of();
    }
    return sites.all().stream()
        .filter(site -> !site.retired)
        .filter(
            site ->
                site.parts.decided().stream()
                    .filter(part -> part.getState() == RELEASED)
                    .flatMap(part -> find(part.getCorrectionId()).stream())
                    .anyMatch(correction -> correction.getSitesList().contains(retired.name)))
        .map(site -> site.name)
        .toList();
  }

  /** Drops the waiting corrections that the retired site is part of, if they pass the test. */
  void abandon(Site retired, Predicate<StoredCorrection> mayDrop) {
    for (Site site : sites.all()) {
      for (Outcome part : List.copyOf(site.parts.waiting())) {
        waiting(part)
            .filter(correction -> correction.getSitesList().contains(retired.name))
            .filter(mayDrop)
            .ifPresent(
                correction ->
                    drop(
                        part.getCorrectionId(),
                        correction,
                        "site " + retired.name + " was retired"));
      }
    }
  }

  /** Forgets the site's parts, so that a correction waits again for any that it has lost. */
  void forgetParts(Site site) {
    for (Outcome part : site.parts.all()) {
      site.parts.remove(part.getStamp());
      waiting(part)
          .ifPresent(
              correction ->
                  save(
                      part.getCorrectionId(),
                      correction.toBuilder().removeContentHashes(site.name).build()));
    }
  }

  /** Has every site log the outcomes that release 0.1.0 kept only here. */
  void tellSites() {
    forEach(
        (id, correction) -> {
          for (String name : correction.getSitesList()) {
            if (correction.getState() != WAITING && sites.isActive(name)) {
              sites.named(name).untold.put(id, outcome(id, correction, sites.named(name)));
            }
          }
        });
  }

  /**
   * Has every site log the withdrawals that came before any part. Release 0.1.0 kept those only
   * here, and did not record whose they were.
   */
  void tellEarlyWithdrawals() {
    forEach(
        (id, correction) -> {
          if (correction.getState() == DROPPED && correction.getSitesCount() == 0) {
            for (Site site : sites.all()) {
              if (!site.retired) {
                site.untold.put(
                    id, outcome(id, correction, site).toBuilder().setMustNote(true).build());
              }
            }
          }
        });
  }

  private void forEach(BiConsumer<String, StoredCorrection> visitor) {
    store.scan(
        KeySpace.CORRECTIONS.start(),
        KeySpace.CORRECTIONS.end(),
        (key, value) -> {
          visitor.accept(
              new String(key, 1, key.length - 1, UTF_8),
              Store.parse(value, StoredCorrection.parser()));
          return true;
        });
  }

  /**
   * Whether one of the site's waiting parts names a site that passes the test, and is old enough to
   * have taken effect in a history that the ledger has forgotten.
   */
  boolean waitsOn(Site site, Predicate<String> other) {
    return firstWaitingOn(site, other).stream().anyMatch(stamp -> !isNewPart.test(site, stamp));
  }

  /** The lowest stamp of the waiting parts that name such a site, old or new. */
  OptionalLong firstWaitingOn(Site site, Predicate<String> other) {
    return site.parts.waiting().stream()
        .filter(
            part ->
                waiting(part).stream()
                    .anyMatch(correction -> correction.getSitesList().stream().anyMatch(other)))
        .mapToLong(Outcome::getStamp)
        .min();
  }

  private static Outcome outcome(String id, StoredCorrection correction, Site site) {
    return Outcome.newBuilder()
        .setCorrectionId(id)
        .setState(correction.getState())
        .setReason(correction.getReason())
        .setWhole(correction.getState() == DROPPED)
        .addAllSites(correction.getSitesList())
        .setContentHash(correction.getContentHashesOrDefault(site.name, 0))
        .build();
  }

  private List<String> awaited(StoredCorrection correction) {
    return correction.getSitesList().stream()
        .filter(
            name -> !correction.containsContentHashes(name) || !isCurrent.test(sites.named(name)))
        .toList();
  }

  private @Nullable String objection(StoredCorrection correction, Site site, Outcome part) {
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
        if (!sites.isActive(name) && !(sites.isKnown(name) && sites.named(name).abandoning)) {
          return "the correction names site " + name + ", which is not in the network";
        }
      }
    }
    return null;
  }

  private void drop(String id, StoredCorrection correction, String reason) {
    save(id, correction.toBuilder().setState(DROPPED).setReason(reason).build());
  }

  /** Stores the correction, decides its waiting parts to match, and returns where some now show. */
  private Set<Site> save(String id, StoredCorrection correction) {
    store.put(KeySpace.CORRECTIONS.key(id), correction);
    Set<Site> released = new HashSet<>();
    if (correction.getState() != WAITING) {
      for (String name : correction.getContentHashesMap().keySet()) {
        Site site = sites.named(name);
        for (Outcome part : site.parts.waitingFor(id)) {
          site.parts.put(
              part.toBuilder()
                  .setState(correction.getState())
                  .setReason(correction.getReason())
                  .setWhole(correction.getState() == DROPPED)
                  .clearWaitingFor()
                  .build());
          if (correction.getState() == RELEASED) {
            released.add(site);
          }
        }
      }
    }
    return released;
  }

  /** The correction, if both it and this part of it still wait. */
  private Optional<StoredCorrection> waiting(Outcome part) {
    return part.getState() == WAITING
        ? find(part.getCorrectionId()).filter(correction -> correction.getState() == WAITING)
        : Optional.empty();
  }

  private Optional<StoredCorrection> find(String id) {
    return Optional.ofNullable(store.get(KeySpace.CORRECTIONS.key(id), StoredCorrection.parser()));
  }
}
