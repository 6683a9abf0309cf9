/**
 * Evaluates a plan over one patient's bounds. Sites and the merge run this same code, and differ
 * only in what they know. docs/summaries.md argues why each operator keeps the truth in between.
 */
@NullMarked
package org.halvern.match.bounds;

import org.jspecify.annotations.NullMarked;
