/** Writes and reads the files from which a store is opened again. */
@NullMarked
package org.halvern.storage.checkpoint;

import org.jspecify.annotations.NullMarked;
