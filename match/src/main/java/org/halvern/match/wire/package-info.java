/** The messages of a query's rounds, and the compact bytes inside them. */
@NullMarked
package org.halvern.match.wire;

import org.jspecify.annotations.NullMarked;
