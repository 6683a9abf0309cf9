/**
 * The rows that the loading command keeps of each source, so that a delta can be a first load of
 * the patients whom it touches. A {@link org.halvern.formats.kept.SourceFolder} has the files, and
 * a {@link org.halvern.formats.kept.RowStore} is one load's view of them.
 */
@NullMarked
package org.halvern.formats.kept;

import org.jspecify.annotations.NullMarked;
