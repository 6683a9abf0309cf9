/** The pieces of a bulk load, from its files to their comparison with a store. */
@NullMarked
package org.halvern.storage.bulk;

import org.jspecify.annotations.NullMarked;
