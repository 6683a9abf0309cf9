package org.halvern.gateway.run;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.ShareReply;
import org.halvern.match.wire.ShareRequest;

/** Merges shares on the gateway that took the query. */
record OwnMerger(Resources resources, Setting setting, Plan plan, BooleanSupplier runCancelled)
    implements Merger {

  @Override
  public Attempt start(ShareRequest share) {
    return new OwnShare(share);
  }

  @Override
  public boolean hasRoom() {
    return resources.hasRoomFor(setting.priority());
  }

  private final class OwnShare implements Attempt {
    private final LocalMerge local;
    private final CompletableFuture<ShareReply> reply;
    private volatile boolean cancelled;

    OwnShare(ShareRequest share) {
      local = new LocalMerge(resources, setting, () -> cancelled || runCancelled.getAsBoolean());
      reply = Background.compute(() -> merge(share));
    }

    private ShareReply merge(ShareRequest share) {
      try (local) {
        return local.merge(plan, share);
      }
    }

    @Override
    public CompletableFuture<ShareReply> reply() {
      return reply;
    }

    @Override
    public Map<String, Long> waits() {
      return local.waits();
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }
}
