/**
 * How earlier releases read rows. This finds the ids under which a site may hold a row or its
 * corrections, and what those corrections changed. The rules of reading are stored data, and must
 * never change.
 *
 * <p>A source's first load never enters this package, unless a site has corrections: {@link
 * org.halvern.formats.table.Mended} is the gate.
 */
@NullMarked
package org.halvern.formats.earlier;

import org.jspecify.annotations.NullMarked;
