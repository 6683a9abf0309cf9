/**
 * A query compiled for matching: immutable, and the same on every node. Start at {@link
 * org.halvern.match.plan.Plan}.
 */
@NullMarked
package org.halvern.match.plan;

import org.jspecify.annotations.NullMarked;
