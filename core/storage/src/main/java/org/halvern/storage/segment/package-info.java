/**
 * The segment, an immutable file of rows: its columns, and how rows are sorted and written into
 * one. Start at {@link org.halvern.storage.segment.Segment}.
 */
@NullMarked
package org.halvern.storage.segment;

import org.jspecify.annotations.NullMarked;
