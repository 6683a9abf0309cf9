/**
 * How earlier releases read rows. Nothing here gives an event: it only finds the ids under which a
 * site may hold a row or its corrections. These rules are stored data, and must never change.
 */
@NullMarked
package org.halvern.formats.earlier;

import org.jspecify.annotations.NullMarked;
