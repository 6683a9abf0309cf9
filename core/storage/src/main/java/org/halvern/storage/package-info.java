/**
 * One site replica's events, readable at any recent version. Start at {@link
 * org.halvern.storage.EventStore}.
 *
 * <p>A <i>row</i> is one revision of one event, <i>born</i> at the stamp of its batch. Rows are
 * never changed: a higher revision adds a <i>kill</i>, which names the old row and the new one's
 * stamp. A view sees some stamps, and a row is live in it if it sees the row's birth and none of
 * its kills. Rows lie in immutable <i>segments</i> and in a small <i>tail</i> in memory. A segment
 * numbers its distinct (patient, time) pairs, its <i>moments</i>, and lists for each <i>series</i>
 * (a code with a unit) the moments of its rows.
 *
 * <p>This package has what other modules use. {@code state} is what a store holds, and {@code
 * segment} its files of rows. {@code write} and {@code bulk} add rows, {@code compaction} rewrites
 * them, {@code checkpoint} saves them, and {@code read} serves queries. {@code ids} finds rows by
 * id, {@code files} names files, and {@code codec} encodes columns.
 *
 * <p>Invariants: the outcome of a write depends only on the writes before it, never on how rows are
 * laid out; the highest stored revision of an id is never dropped; no byte is decoded but from a
 * private copy whose checksum was verified.
 */
@NullMarked
package org.halvern.storage;

import org.jspecify.annotations.NullMarked;
