/**
 * What the merge and the sites say to each other, each thing written and read in one place. {@code
 * core/match/README.md} gives the bytes.
 *
 * <p>A {@link org.halvern.match.wire.Request} can name patients and {@link
 * org.halvern.match.wire.Weeks}, and no other time, so no site learns when another's event was.
 */
@NullMarked
package org.halvern.match.wire;

import org.jspecify.annotations.NullMarked;
