/**
 * Background work: flushes tails, merges segments, and drops what no version may see. Start at
 * {@link org.halvern.storage.compaction.Maintenance}.
 */
@NullMarked
package org.halvern.storage.compaction;

import org.jspecify.annotations.NullMarked;
