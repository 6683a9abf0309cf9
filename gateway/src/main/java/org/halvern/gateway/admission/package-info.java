/**
 * Decides which queries run, which wait and which are refused, so that memory stays bounded and no
 * token or heavy query crowds out the rest.
 */
@NullMarked
package org.halvern.gateway.admission;

import org.jspecify.annotations.NullMarked;
