/**
 * Calls between nodes, over the gRPC that Ratis ships, so that a process loads one Netty. Every
 * call has a deadline, is authenticated before its request is read, and is refused unless its
 * method admits the role of the caller.
 */
@NullMarked
package org.halvern.node.rpc;

import org.jspecify.annotations.NullMarked;
