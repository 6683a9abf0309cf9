/**
 * Byte formats that know nothing of events: checksummed files, and columns that are read in place
 * from a memory map. Each class documents its bytes. Readers trust them, because {@link
 * org.halvern.storage.codec.SealedFile} has checked the whole file before any reader sees it.
 */
@NullMarked
package org.halvern.storage.codec;

import org.jspecify.annotations.NullMarked;
