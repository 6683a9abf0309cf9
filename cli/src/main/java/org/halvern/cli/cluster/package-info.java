/**
 * Creates clusters, runs their nodes as processes on this machine, and says how they are.
 *
 * <p>No process supervises the others: a node is running exactly while it holds its {@link
 * org.halvern.cli.cluster.PidFile}. Only {@link org.halvern.cli.cluster.Bootstrap} founds a
 * replicated group, so starting a node never turns an empty folder into a new history.
 */
@NullMarked
package org.halvern.cli.cluster;

import org.jspecify.annotations.NullMarked;
