/**
 * The merging side of a query. {@link org.halvern.match.merge.Presence} finds who could match and
 * deals them into shares, {@link org.halvern.match.merge.ShareMerge} decides one share in a few
 * rounds, and {@link org.halvern.match.merge.Verdicts} puts the shares together.
 */
@NullMarked
package org.halvern.match.merge;

import org.jspecify.annotations.NullMarked;
