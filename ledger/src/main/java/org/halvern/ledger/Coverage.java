package org.halvern.ledger;

import com.google.common.collect.ImmutableMap;
import org.halvern.model.SiteVersion;

/**
 * The ledger's answer to a report.
 *
 * @param version the site's newest version, which includes every part that is released
 * @param outcomes by stamp, for the parts unsettled at {@code version.position()}; these are the
 *     report's own unless a later report overtook it
 * @param oldestReadablePosition no retained snapshot names an earlier position of this site
 */
public record Coverage(
    SiteVersion version, ImmutableMap<Long, PartOutcome> outcomes, long oldestReadablePosition) {}
