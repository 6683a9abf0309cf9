/** Writes a zip file of a large table on many cores. */
@NullMarked
package org.halvern.gateway.zip;

import org.jspecify.annotations.NullMarked;
