/**
 * Gets one reply to each request from a site, whichever of its replicas are slow, paused or dead.
 * Requests are stateless, so any may be sent twice; exactly one reply to each is kept.
 */
@NullMarked
package org.halvern.gateway.sites;

import org.jspecify.annotations.NullMarked;
