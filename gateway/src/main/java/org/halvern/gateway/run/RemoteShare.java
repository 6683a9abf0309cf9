package org.halvern.gateway.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.ShareReply;
import org.halvern.match.wire.ShareRequest;
import org.halvern.model.Refusal;
import org.halvern.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * A share that another gateway merges. If that gateway fails, falls silent or falls far behind, the
 * share is merged here as well, and the first reply counts: both are the same.
 */
final class RemoteShare {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(40);
  private static final long SILENCE_NANOS = 4 * ShareService.NEWS_INTERVAL.toNanos();

  /** A large share takes long to arrive, and then crowds the links that its news must cross. */
  private static final long NANOS_PER_SHARE_BYTE = 100;

  /** Shares are dealt evenly, so one that takes this many times the asker's own is straggling. */
  private static final int STRAGGLER_FACTOR = 2;

  private final Resources resources;
  private final Peers peers;
  private final Setting setting;
  private final NodeConfig peer;
  private final ShareRequest share;
  private volatile long lastNewsNanos = System.nanoTime();
  private volatile Map<String, Long> remoteWaits = Map.of();
  private volatile @Nullable LocalMerge takenOver;
  private volatile boolean over;

  RemoteShare(
      Resources resources, Peers peers, Setting setting, NodeConfig peer, ShareRequest share) {
    this.resources = resources;
    this.peers = peers;
    this.setting = setting;
    this.peer = peer;
    this.share = share;
  }

  Map<String, Long> waits() {
    LocalMerge local = takenOver;
    return over ? Map.of() : local == null ? remoteWaits : local.waits();
  }

  /**
   * Blocks until the share is merged.
   *
   * @param ownShareNanos how long the asker's own longest share took; negative until one is done
   */
  ShareReply merge(Plan plan, LongSupplier ownShareNanos, BooleanSupplier cancelled)
      throws InterruptedException {
    long start = System.nanoTime();
    Background<ShareReply> remote = Background.start(this::call);
    try {
      while (!Background.await(remote.result(), TICK_NANOS) && !isLate(start, ownShareNanos)) {
        if (cancelled.getAsBoolean()) {
          throw new CancellationException();
        }
      }
      if (succeeded(remote.result())) {
        peers.countShare("merged");
        return remote.result().resultNow();
      }
      peers.countShare("reassigned");
      peers.lost(peer);
      return takeOver(plan, remote.result(), cancelled);
    } finally {
      over = true;
      remote.thread().interrupt();
    }
  }

  private boolean isLate(long start, LongSupplier ownShareNanos) {
    long now = System.nanoTime();
    long own = ownShareNanos.getAsLong();
    long slackNanos = SILENCE_NANOS + NANOS_PER_SHARE_BYTE * share.getSerializedSize();
    return now - lastNewsNanos > slackNanos
        || (own >= 0 && now - start > STRAGGLER_FACTOR * own + slackNanos && hasSpareCores());
  }

  /** When every gateway is busy, shares are late because of that, and doubling one is no help. */
  private boolean hasSpareCores() {
    return resources.scheduler().hasFreeCore(setting.priority().isHeavy());
  }

  private ShareReply takeOver(
      Plan plan, CompletableFuture<ShareReply> remote, BooleanSupplier cancelled)
      throws InterruptedException {
    BooleanSupplier needless = () -> cancelled.getAsBoolean() || succeeded(remote);
    try (LocalMerge local = new LocalMerge(resources, setting, needless)) {
      takenOver = local;
      return local.merge(plan, share);
    } catch (CancellationException | Refusal e) {
      // This gateway may lack the memory, while the other is only slow.
      while (e instanceof Refusal && !remote.isDone() && !cancelled.getAsBoolean()) {
        var _ = Background.await(remote, TICK_NANOS);
      }
      if (succeeded(remote)) {
        return remote.resultNow();
      }
      throw e;
    }
  }

  private ShareReply call() throws IOException {
    List<ByteString> pieces = new ArrayList<>();
    peers.rpc().stream(
        peer,
        ShareService.MERGE,
        ShareService.encode(setting, share),
        setting.timeLeft(),
        news -> {
          lastNewsNanos = System.nanoTime();
          remoteWaits = news.getWaitNanosMap();
          pieces.add(news.getReplyPiece());
        });
    return ShareReply.parseFrom(ByteString.copyFrom(pieces));
  }

  private static boolean succeeded(Future<?> future) {
    return future.state() == Future.State.SUCCESS;
  }
}
