package org.halvern.cli.load;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.halvern.client.HeldLoad;
import org.halvern.client.SiteSource;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventSource;
import org.halvern.formats.dataset.KnownCorrections;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.SourceCorrections;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/** The events of a data set that go to one site. */
final class SiteShare implements Closeable {
  private final SiteSource source;
  private final SiteSource.State before;
  private final LoadOrder.Kind kind;
  private final String insteadOf;
  private final SourceCorrections corrections;
  private final Spool spool;
  private final KeptSource kept;
  private final long changeId = SiteSource.newChangeId();
  private @Nullable CompletableFuture<HeldLoad> started;
  private long events;
  private long stepsDone;

  /**
   * @param insteadOf the source whose place the load takes, or empty
   */
  SiteShare(SiteSource source, LoadOrder.Kind kind, String insteadOf, KeptSource kept)
      throws IOException {
    this.kept = kept;
    this.source = source;
    this.kind = kind;
    this.insteadOf = insteadOf;
    before = source.state();
    corrections =
        before.siteHasCorrections() ? source.corrections(kind, insteadOf) : SourceCorrections.NONE;
    spool = new Spool();
  }

  SiteSource source() {
    return source;
  }

  SiteSource.State before() {
    return before;
  }

  /** The order as this site gets it. */
  private LoadOrder own(LoadOrder order) {
    return kept.orderAt(source, order);
  }

  KnownCorrections.AtSite corrections() {
    return new KnownCorrections.AtSite(
        CorrectedIds.of(corrections.ids()),
        corrections.names().stream().map(StoredIds::new).toList(),
        wasLoaded() || !insteadOf.isEmpty());
  }

  /** Rows were joined and dealt by the corrections that the site had when the reading began. */
  void requireSameCorrections() {
    if (!Arrays.equals(corrections.ids(), source.corrections(kind, insteadOf).ids())) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "site %s took a correction by id while the data set was read; run the load again"
              .formatted(source.site()));
    }
  }

  /**
   * A sink for each share, for one thread at a time.
   *
   * @param isFirst whether these are the first sinks that are asked for
   */
  static List<EventSink> sinksOf(List<SiteShare> all, boolean isFirst) {
    return all.stream().map(share -> isFirst ? share.spool : share.spool.addWriter()).toList();
  }

  private boolean wasLoaded() {
    return before.generation() > 0;
  }

  boolean wasUnloaded() {
    return wasLoaded() && !before.holdsRows();
  }

  void finish() throws IOException {
    events = spool.finish();
  }

  /** See {@link SiteSource#stepsOf}. */
  long allSteps() {
    return 2 * events;
  }

  /** Asks the site. For one thread at a time. */
  long stepsDone() {
    try {
      stepsDone = Math.clamp(source.stepsOf(changeId), stepsDone, allSteps());
    } catch (Refusal _) {
      // The load itself will tell.
    }
    return stepsDone;
  }

  /** Sends the events as they are written. The site holds nothing unless they are finished. */
  void startLoad(LoadOrder order) {
    started =
        CompletableFuture.supplyAsync(
            () -> source.hold(changeId, own(order), spool::copyTo), Thread::startVirtualThread);
  }

  /** Sends the events again, unless this is the first call since {@link #startLoad}. */
  HeldLoad hold(LoadOrder order) {
    CompletableFuture<HeldLoad> early = started;
    started = null;
    return early == null ? source.hold(changeId, own(order), spool::copyTo) : JointSave.join(early);
  }

  String site() {
    return source.site();
  }

  /** Passes on the events at these places, with the ids under which the site stores them. */
  void forEachAt(BitSet places, EventSink sink) throws IOException {
    var ids = new StoredIds(source.name());
    EventSource events = spool.read();
    for (int place = 0; place < places.length(); place++) {
      Event event = requireNonNull(events.next());
      if (places.get(place)) {
        sink.write(event.withId(ids.of(event.id()).stored()));
      }
    }
  }

  @Override
  public void close() throws IOException {
    spool.abandon();
    if (started != null) {
      started.thenAccept(HeldLoad::drop).handle((_, _) -> true).join();
    }
    spool.close();
  }
}
