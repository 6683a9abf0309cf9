/** Lists of names and numbers in few bits, as a cohort's members travel. */
@NullMarked
package org.halvern.model.columns;

import org.jspecify.annotations.NullMarked;
