package org.halvern.replication;

import java.nio.ByteBuffer;
import java.util.Set;

/**
 * A proposal that is committed and applied on the leader.
 *
 * @param result what {@link ReplicatedState#apply} returned there
 * @param holders nodes that are known to have synced it; others may have too
 * @param othersAreSilent whether those are a bare majority, and the other members do not answer
 */
public record Applied(Mark mark, ByteBuffer result, Set<String> holders, boolean othersAreSilent) {
  public Applied(Mark mark, ByteBuffer result) {
    this(mark, result, Set.of(), false);
  }
}
