package org.halvern.replication;

import java.nio.ByteBuffer;

/**
 * A proposal that is committed and applied on the leader.
 *
 * @param result what {@link ReplicatedState#apply} returned there
 */
public record Applied(Mark mark, ByteBuffer result) {}
