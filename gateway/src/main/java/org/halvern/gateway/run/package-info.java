/**
 * Carries one query from its snapshot to its cohort. A <em>run</em> is one evaluation, with a fixed
 * set of missing sites; the supervisor decides which runs to start and whose result to give.
 */
@NullMarked
package org.halvern.gateway.run;

import org.jspecify.annotations.NullMarked;
