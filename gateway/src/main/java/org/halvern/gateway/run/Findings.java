package org.halvern.gateway.run;

import org.halvern.match.merge.Catalog;
import org.halvern.match.merge.Verdicts;

/**
 * What a run found.
 *
 * @param shares how many gateways were given a part of the patients
 */
public record Findings(Verdicts verdicts, Catalog catalog, int shares) {}
