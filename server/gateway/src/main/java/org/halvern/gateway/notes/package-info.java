/**
 * The notes that come from the sites' totals: feeds that went silent, codes that a site lacks, and
 * doubtful dates. They are judged from a table that is built in the background, and ask no site.
 *
 * <p>For a blurred token each code is judged by itself, and every note, and every month in one,
 * rests on as many patients as make that code common.
 */
@NullMarked
package org.halvern.gateway.notes;

import org.jspecify.annotations.NullMarked;
