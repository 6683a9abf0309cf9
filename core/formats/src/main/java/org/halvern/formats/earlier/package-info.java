/**
 * How earlier releases read rows. This finds the ids under which a site may hold a row or its
 * corrections, and what those corrections changed. The rules of reading are stored data, and must
 * never change.
 */
@NullMarked
package org.halvern.formats.earlier;

import org.jspecify.annotations.NullMarked;
