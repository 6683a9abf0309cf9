package org.halvern.gateway.sites;

import com.google.protobuf.ByteString;

/**
 * One request of a round.
 *
 * @param lane which part of the site it concerns, from 0. Parts go to different replicas, and the
 *     same part to the same replica each time, where its data is already in memory.
 * @param weight its size beside the round's other requests, in any unit
 */
public record SiteRequest(String site, int lane, long weight, ByteString body) {}
