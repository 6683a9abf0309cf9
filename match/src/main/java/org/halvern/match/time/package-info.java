/** Sets of instants as sorted runs, the linear sweeps over them, and their bytes. */
@NullMarked
package org.halvern.match.time;

import org.jspecify.annotations.NullMarked;
