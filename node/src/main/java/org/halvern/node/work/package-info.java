/**
 * Shares the cores of a node between queries, in slices, so that a heavy query cannot hold up a
 * light one.
 */
@NullMarked
package org.halvern.node.work;

import org.jspecify.annotations.NullMarked;
