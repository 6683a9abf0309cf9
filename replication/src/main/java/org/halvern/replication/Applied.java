package org.halvern.replication;

import java.nio.ByteBuffer;

/**
 * A proposal that is committed and applied on the leader.
 *
 * @param result what {@link ReplicatedState#apply} returned there
 * @param onEveryReplica whether all replicas, and not just a majority, are known to have synced it
 */
public record Applied(Mark mark, ByteBuffer result, boolean onEveryReplica) {}
