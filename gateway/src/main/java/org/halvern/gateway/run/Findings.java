package org.halvern.gateway.run;

import org.halvern.match.merge.Catalog;
import org.halvern.match.merge.Verdicts;

/**
 * What a run found.
 *
 * @param candidates a lower bound on the patients with an event for a selector that is not negated
 * @param shares how many gateways were given a part of the patients
 */
public record Findings(Verdicts verdicts, Catalog catalog, int candidates, int shares) {}
