/** Judges a batch of events by the rules of revisions, and applies a live one. */
@NullMarked
package org.halvern.storage.write;

import org.jspecify.annotations.NullMarked;
