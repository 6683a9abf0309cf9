/**
 * Turns one configuration file into a bundle for each host.
 *
 * <p>The network operator's folder holds every secret. A bundle holds only the keys of its own
 * host's nodes and a token that reads status: never the authority's key, the admin token, or
 * another host's keys.
 */
@NullMarked
package org.halvern.cli.install;

import org.jspecify.annotations.NullMarked;
