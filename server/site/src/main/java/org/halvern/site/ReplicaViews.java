package org.halvern.site;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.site.state.Contents;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.SiteViews;
import org.halvern.site.state.StoreFaults;
import org.halvern.site.state.VerdictCheck;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.EventStore;
import org.halvern.storage.StoreView;

/** Opens versions of the local state, after checking them against the replica's history. */
record ReplicaViews(Replica replica, SiteState state, VerdictCheck check) implements SiteViews {
  private static final Duration SHARE_PAUSE = Duration.ofMillis(10);

  @Override
  public StoreView open(SiteVersion version, Duration timeout) {
    if (replica.standsAside()) {
      throw standingAside();
    }
    return openAsHeld(version, timeout);
  }

  @Override
  public StoreView openOwn(Duration timeout) {
    return openAsHeld(state.contents().newestVersion(), timeout);
  }

  @Override
  public void reportOtherPatients(SiteVersion version) {
    check.noteOtherPatients(version);
  }

  private static Refusal standingAside() {
    return new Refusal(
        Refusal.Kind.UNAVAILABLE, "this replica's contents may be wrong; see \"halvern status\"");
  }

  private StoreView openAsHeld(SiteVersion version, Duration timeout) {
    Mark mark = new Mark(version.position(), version.hash());
    Deadline deadline = Deadline.after(timeout);
    replica.await(mark, timeout);
    while (!state.contents().hasShareOf(version) && !deadline.passed()) {
      LockSupport.parkNanos(SHARE_PAUSE.toNanos());
    }
    // A restore can replace the contents at any moment, with an earlier or another history. These
    // checks hold for the contents that are read only if no restore fell between them.
    Contents contents = state.contents();
    if (contents.progress().position() < mark.position()
        || !replica.holds(mark)
        || contents.isReplaced()) {
      throw reloading();
    }
    if (!contents.hasPatientsOf(version)) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica lacks some of those patients");
    } else if (!contents.hasShareOf(version)) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this replica has yet to adopt a dealt load");
    } else if (!check.admits(contents, version)) {
      throw standingAside();
    }
    return contents.view(version);
  }

  @Override
  public StoreView openApplied(Mark acknowledged, Duration timeout) {
    replica.await(acknowledged, timeout);
    return open(state.contents().newestVersion(), timeout);
  }

  @Override
  public long rowsWaitingAt(SiteVersion version) {
    Contents contents = state.contents();
    if (contents.progress().position() < version.position()) {
      throw reloading();
    }
    return contents.notes().rowsWaitingAt(version.position());
  }

  private static Refusal reloading() {
    return new Refusal(Refusal.Kind.UNAVAILABLE, "this replica is reloading its state");
  }

  @Override
  public void limitCacheTo(long bytes) {
    loadedStore().ifPresent(store -> store.limitCacheTo(bytes));
  }

  @Override
  public void clearCache() {
    loadedStore().ifPresent(EventStore::clearCache);
  }

  private Optional<EventStore> loadedStore() {
    try {
      return Optional.of(state.contents().store());
    } catch (Refusal loading) {
      return Optional.empty();
    }
  }

  @Override
  public boolean isServing() {
    return replica.isServing() && !replica.standsAside();
  }

  @Override
  public boolean contradicts(SiteVersion version) {
    return replica.hashAt(version.position()).orElse(version.hash()) != version.hash();
  }

  @Override
  public void reportDamage(CorruptStoreException found) {
    StoreFaults.report(found, replica);
  }

  @Override
  public int erasedPatients() {
    return state.erasedAtPurge();
  }
}
