package org.halvern.site.state;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.halvern.site.proto.FinishedChange;
import org.halvern.site.proto.FinishedChangesState;
import org.halvern.site.proto.SourceChange;
import org.halvern.site.proto.Verdict;

/**
 * Lets a load or unload count at most once. Each names the generation that it follows, which keeps
 * a late copy out, and has an id, by which a client that lost the reply learns the first outcome.
 * One thread changes this; any may read.
 */
public final class FinishedChanges {
  static final int REMEMBERED = 4096;

  private final Sources sources;
  private final SequencedMap<Long, FinishedChange> byId = new LinkedHashMap<>();
  private final Map<String, Long> forgottenThrough;
  private final RefusedRequests refused;

  FinishedChanges(Sources sources, FinishedChangesState saved) {
    this.sources = sources;
    saved.getChangesList().forEach(change -> byId.put(change.getId(), change));
    forgottenThrough = new HashMap<>(saved.getForgottenThroughMap());
    refused = new RefusedRequests(saved.getRefused());
  }

  public RefusedRequests refused() {
    return refused;
  }

  /** The verdict on a change that has counted already, or no longer can. */
  public synchronized Optional<Verdict> precedent(SourceChange change) {
    FinishedChange first = byId.get(change.getId());
    if (first != null) {
      return Optional.of(first.getVerdict().toBuilder().setRepeated(true).build());
    } else if (refused.has(change.getRequest())) {
      return Optional.of(RefusedRequests.REFUSED_BEFORE);
    }
    String name = nameOf(change);
    if (name.isEmpty() || sources.get(name).getGeneration() == change.getGeneration()) {
      return Optional.empty();
    }
    boolean mayHaveCounted =
        change.getId() != 0 && forgottenThrough.getOrDefault(name, 0L) > change.getGeneration();
    return Optional.of(
        mayHaveCounted
            ? Verdict.newBuilder().setForgotten(true).build()
            : Verdict.newBuilder().setSourceChanged(true).build());
  }

  /** Remembers the verdict if the change has counted, and returns it as it is to be told. */
  synchronized Verdict note(long stamp, SourceChange change, Verdict verdict) {
    if (verdict.hasStored()) {
      refused.noteSavedLoad(stamp, change.getRequest());
    }
    if (change.getId() == 0 || !verdict.hasStored()) {
      return verdict;
    }
    Verdict told = verdict.toBuilder().setCounts(change.getCounts()).build();
    byId.put(
        change.getId(),
        FinishedChange.newBuilder()
            .setId(change.getId())
            .setSource(nameOf(change))
            .setPosition(stamp)
            .setVerdict(told)
            .build());
    if (byId.size() > REMEMBERED) {
      FinishedChange oldest = byId.sequencedValues().removeFirst();
      forgottenThrough.put(oldest.getSource(), oldest.getPosition());
    }
    return told;
  }

  private static String nameOf(SourceChange change) {
    return change.getSource().isEmpty() ? change.getAddedTo() : change.getSource();
  }

  synchronized FinishedChangesState toSaved() {
    return FinishedChangesState.newBuilder()
        .addAllChanges(byId.values())
        .putAllForgottenThrough(forgottenThrough)
        .setRefused(refused.toSaved())
        .build();
  }
}
