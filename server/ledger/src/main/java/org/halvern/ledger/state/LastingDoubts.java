package org.halvern.ledger.state;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.halvern.ledger.wire.Cut;
import org.halvern.ledger.wire.Doubts;
import org.halvern.ledger.wire.Review;
import org.halvern.ledger.wire.StoredDoubts;
import org.halvern.ledger.wire.StoredDoubts.Lag;
import org.halvern.ledger.wire.StoredDoubts.NewParts;
import org.halvern.ledger.wire.StoredDoubts.Span;
import org.halvern.ledger.wire.Totals;
import org.halvern.ledger.wire.Version;

/**
 * Keeps each doubt that ended without a confirmation, or that proved right, for the snapshots that
 * were made during it. Their sites may have acknowledged events that those snapshots lack.
 */
final class LastingDoubts {
  private static final byte[] KEY = KeySpace.HEAD.key("lasting doubts");

  private final Store store;
  private final KnownSites sites;
  private final Recovery recovery;
  private final Corrections corrections;
  private final List<Span> spans = new ArrayList<>();
  private final Map<String, Lag> lags = new TreeMap<>();
  private final List<NewParts> earlierNewParts = new ArrayList<>();

  LastingDoubts(Store store, KnownSites sites, Recovery recovery, Corrections corrections) {
    this.store = store;
    this.sites = sites;
    this.recovery = recovery;
    this.corrections = corrections;
    StoredDoubts stored = store.get(KEY, StoredDoubts.parser());
    if (stored != null) {
      spans.addAll(stored.getSpansList());
      stored.getLagsList().forEach(lag -> lags.put(lag.getVersion().getSite(), lag));
      earlierNewParts.addAll(stored.getEarlierNewPartsList());
    }
  }

  /** Before an admin gives up what the site may have held. */
  void keepOf(String site, long newestSequence) {
    Doubts doubts = recovery.doubts();
    if (doubts.containsDoubtedFrom(site)) {
      keepWithOthersInDoubt(site, doubts, newestSequence);
      save();
    }
  }

  /**
   * After each review. A site that was ahead of the ledger may have taken a write that was never
   * acknowledged, or the ledger may have forgotten one that was. Nothing tells the two apart.
   *
   * @param before the doubts before that review
   */
  void noteReview(Review review, Doubts before, long newestSequence) {
    Doubts now = recovery.doubts();
    boolean isOfThisEpoch = review.getEpoch() == now.getEpoch();
    if (isOfThisEpoch && review.getAfterRestart()) {
      // A forgotten history may have taken their reports since.
      lags.replaceAll((_, lag) -> lag.toBuilder().clearWasLevel().build());
    }
    // The review may have dropped the bounds by which those snapshots were served.
    Map<String, Long> bounds = new TreeMap<>(now.getNewPartsAfterMap());
    bounds.putAll(before.getNewPartsAfterMap());
    settleLags(before, bounds, newestSequence);
    if (isOfThisEpoch) {
      review.getTotalsList().forEach(this::noteTotals);
    }
    keepReplacedBounds(before, now);
    save();
  }

  /**
   * As release 0.6.0 did it, which took every part for an old one once the last doubt had ended.
   */
  void noteReviewOfEighthFormat(Doubts before, long newestSequence) {
    settleLags(before, recovery.doubts().getNewPartsAfterMap(), newestSequence);
  }

  /** Whatever the site has logged since then, no forgotten history can have acknowledged. */
  private void noteTotals(Totals totals) {
    Lag lag = lags.get(totals.getSite());
    if (lag != null
        && (!totals.hasAfter() || recovery.isSinceRestart(totals.getAfter()))
        && totals.getPatientCount() == lag.getVersion().getPatientCount()
        && totals.getRowsChanged() == lag.getVersion().getRowsChanged()
        && totals.getNoteCount() == lag.getNotes()) {
      lags.put(totals.getSite(), lag.toBuilder().setWasLevel(true).build());
    }
  }

  /** After a second restart a part is old, but not for the snapshots from before that restart. */
  private void keepReplacedBounds(Doubts before, Doubts now) {
    if (now.getDoubtedFromCount() == 0) {
      earlierNewParts.clear();
      return;
    }
    new TreeMap<>(before.getNewPartsAfterMap())
        .forEach(
            (site, after) -> {
              if (now.getNewPartsAfterOrDefault(site, -1) != after) {
                earlierNewParts.add(
                    NewParts.newBuilder()
                        .setSite(site)
                        .setAfter(after)
                        .setUntilSequence(
                            before.getDoubtedFromOrDefault(
                                site, recovery.firstSequenceSinceRestart()))
                        .build());
              }
            });
  }

  /**
   * @param bounds says where each site's new parts begin
   */
  private void settleLags(Doubts earlier, Map<String, Long> bounds, long newestSequence) {
    Doubts now = recovery.doubts();
    Doubts before = earlier.toBuilder().clearNewPartsAfter().putAllNewPartsAfter(bounds).build();
    Set<String> cleared =
        new TreeSet<>(Sets.filter(lags.keySet(), site -> !now.containsDoubtedFrom(site)));
    for (String name : cleared) {
      Site site = sites.named(name);
      if (before.containsDoubtedFrom(name) && hasBroughtNews(site)) {
        keepWithOthersInDoubt(name, before, newestSequence);
        // The next snapshot must be a new one, even if nothing else changes.
        site.version = site.version.toBuilder().setVersion(site.version.getVersion() + 1).build();
      }
      lags.remove(name);
    }
    Set<String> ahead = Set.copyOf(Sets.difference(now.getDueThroughMap().keySet(), lags.keySet()));
    for (String name : ahead) {
      Site site = sites.named(name);
      lags.put(name, Lag.newBuilder().setVersion(site.version).setNotes(site.noteCount).build());
    }
    if (!cleared.isEmpty() || !ahead.isEmpty()) {
      // Every site that is cleared adds a span for each that is not, mostly the same ones.
      List<Span> distinct = spans.stream().distinct().toList();
      spans.clear();
      distinct.stream()
          .filter(span -> distinct.stream().noneMatch(other -> extendsPast(other, span)))
          .forEach(spans::add);
      save();
    }
  }

  private static boolean extendsPast(Span longer, Span span) {
    return longer.getThroughSequence() > span.getThroughSequence()
        && longer.getSite().equals(span.getSite())
        && longer.toBuilder().setThroughSequence(span.getThroughSequence()).build().equals(span);
  }

  private boolean hasBroughtNews(Site site) {
    Lag lag = lags.get(site.name);
    return lag != null
        && !lag.getWasLevel()
        && !hasTotalsOf(site, lag.getVersion(), lag.getNotes());
  }

  /** A site's totals only grow, so it has logged only housekeeping while they stay the same. */
  private static boolean hasTotalsOf(Site site, Version then, long notes) {
    Version now = site.version;
    return then.getSite().equals(site.name)
        && then.getHistory() == now.getHistory()
        && then.getPatientCount() == now.getPatientCount()
        && then.getRowsChanged() == now.getRowsChanged()
        && notes == site.noteCount;
  }

  private void keepWithOthersInDoubt(String site, Doubts doubts, long newestSequence) {
    Span own = spanOf(site, doubts, newestSequence).build();
    keep(own, doubts);
    // The ledger does not know all parts of another site in doubt.
    for (String other : new TreeSet<>(doubts.getDoubtedFromMap().keySet())) {
      if (!other.equals(site)) {
        long from = Math.max(own.getFromSequence(), doubts.getDoubtedFromOrThrow(other));
        spans.add(own.toBuilder().setSite(other).setFromSequence(from).build());
      }
    }
  }

  void keepAllBeforeRebuild(long newestSequence) {
    Doubts doubts = recovery.doubts();
    for (Site site : sites.all()) {
      if (doubts.containsDoubtedFrom(site.name) && hasBroughtNews(site)) {
        keepWithOthersInDoubt(site.name, doubts, newestSequence);
      }
      if (doubts.containsDoubtedFrom(site.name)) {
        keep(
            spanOf(site.name, doubts, newestSequence)
                .setAtRebuild(site.version)
                .setNotesAtRebuild(site.noteCount)
                .build(),
            doubts);
      }
    }
    lags.clear();
    earlierNewParts.clear();
    save();
  }

  /** If a site's totals are as at a rebuild, the ledger had forgotten nothing. */
  void noteHeard(Site site) {
    if (spans.removeIf(span -> hasTotalsOf(site, span.getAtRebuild(), span.getNotesAtRebuild()))) {
      save();
    }
  }

  Set<String> unknownIn(Cut cut) {
    return covering(cut).map(Span::getSite).collect(toSet());
  }

  /** Those of them that a rebuild has left so. */
  Set<String> unknownSinceRebuildIn(Cut cut) {
    return covering(cut).filter(Span::hasAtRebuild).map(Span::getSite).collect(toSet());
  }

  private Stream<Span> covering(Cut cut) {
    return spans.stream()
        .filter(span -> span.getFromSequence() <= cut.getSequence())
        .filter(span -> cut.getSequence() <= span.getThroughSequence())
        .filter(
            span ->
                cut.getVersionsList().stream()
                    .filter(version -> version.getSite().equals(span.getSite()))
                    .anyMatch(
                        version -> version.getPoint().getPosition() >= span.getFromPosition()));
  }

  private static Span.Builder spanOf(String site, Doubts doubts, long newestSequence) {
    return Span.newBuilder()
        .setSite(site)
        .setFromSequence(doubts.getDoubtedFromOrThrow(site))
        .setThroughSequence(newestSequence);
  }

  /**
   * The doubted site may have completed a correction, so that another's part only seemed to wait.
   */
  private void keep(Span own, Doubts doubts) {
    spans.add(own);
    for (Site site : sites.all()) {
      Span.Builder span = own.toBuilder().setSite(site.name);
      OptionalLong part = corrections.firstWaitingOn(site, own.getSite()::equals);
      if (CutInDoubt.mayLackParts(site, doubts)) {
        spans.add(span.build());
      } else if (part.isPresent() && !recovery.isNewPart(site, part.getAsLong(), doubts)) {
        span.setFromSequence(Math.max(own.getFromSequence(), oldSince(site, part.getAsLong())));
        boolean cameInDoubt = part.getAsLong() > doubts.getPartsThroughOrDefault(site.name, 0);
        spans.add(span.setFromPosition(cameInDoubt ? part.getAsLong() : 0).build());
      }
    }
  }

  /** The first snapshot for which the part is an old one. */
  private long oldSince(Site site, long stamp) {
    return earlierNewParts.stream()
        .filter(bound -> bound.getSite().equals(site.name) && stamp > bound.getAfter())
        .filter(_ -> !recovery.hasForgotten())
        .mapToLong(NewParts::getUntilSequence)
        .max()
        .orElse(0);
  }

  private void save() {
    spans.removeIf(span -> span.getFromSequence() > span.getThroughSequence());
    store.put(
        KEY,
        StoredDoubts.newBuilder()
            .addAllSpans(spans)
            .addAllLags(lags.values())
            .addAllEarlierNewParts(earlierNewParts)
            .build());
  }
}
