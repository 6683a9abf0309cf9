# A gateway without totals told a `counts` token that no site had its codes

**Mended for a power cut. Open for a gateway on a new disk.**

**Found by** the fault checker (seed 1152), once, just after a power cut of every node.

**How it showed.** A complete answer with a count of 110 listed all three of its codes in `unmatchedCodes`. By reading, the check of units and the notes would have been skipped too.

**Cause.** Such a token hears only of codes that the sites' totals show to be common. A query waits an eighth of its time for totals, and then takes what the gateway has. The gateway had none: it wrote them without syncing, as a copy that can be fetched again.

**Fix.** They are synced. That also keeps `maxCount` tight for a site that stays down after the cut.

**Cost.** Two syncs at a gateway for each renewal of a site's totals. Not measured.

**Not tried,** for lack of time: refusing a complete answer while the gateway has no totals of a site that has patients. A gateway whose disk is full never keeps any, so it would have to use them from memory first.

**Tests.** `GatewayTest.aGatewayWithoutTotalsCallsNoCommonCodeUnmatched`, marked as a known bug. The sync has no test but the checker's power cuts.
