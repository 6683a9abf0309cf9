# A gateway without totals told a `counts` token that no site had its codes

**Found by** the fault checker (seed 1152), just after a power cut of every node, and again after the first fix.

**How it showed.** A complete answer with a count of 110 listed all three of its codes in `unmatchedCodes`. The check of units and the notes were skipped too.

**Cause.** Such a token hears only of codes that the sites' totals show to be common. A query waited an eighth of its time for totals, and then took what the gateway had. That could be nothing, or a list from before a load. A query that waited for a missing site also kept its first plan, and so never learnt that site's codes.

**What failed.** The first fix only synced the totals' files. That does nothing for a new disk, or for totals that were never fetched.

**Fix.**

- A complete answer needs totals of every site that has patients, from which at most a tenth of its rows have since changed. If the plan lacked some, the gateway waits half of the time that is left, plans again and asks again. Otherwise it refuses as `unavailable`, at no charge.
- It checks only after the sites have answered, so that one which is down does not hold the bounds up.
- Totals that the disk does not take are kept in memory, or a gateway with a full disk would refuse for ever.
- Whether a listed code is common is left to the sites, which know it for the very snapshot. A query's codes and `UNDER`s share 4,000 such looks, and beyond that go by the totals. At first this left out every code that the vocabulary knows, since that is a list with its id; a model testing the fix found it.

**That fix had three faults.**

- The checker's seed 1207 had a complete answer at its deadline, which was then planned again and refused. Now a query waits only if it has a comparison, or a prefix or long list that the sites have not settled. It is asked again only if the totals add a code or unit to it.
- A model testing it filled a gateway's room for totals with two sites' rare codes. The other sites' common ones were then taken for rare. Now those of all sites are summed first, and a site whose common codes have no room counts as lacking.
- The same model damaged a file of totals. The sum claimed that site's version without its codes, and so was not renewed. It now records what it read.

**Replaced.** Totals that lagged a little still gave [wrong answers](lagging-totals-mix-units.md), so answers no longer use them, and neither wait nor run twice.

**Cost.** Such a query runs twice or is refused, where it used to answer wrongly. Each sum reads the totals twice. Three syncs for each renewal of a site's totals. Not measured.

**Tests.** `LaggingTotalsTest` and `CodeTotalsTest`. `TotalsFolderTest` sees the syncs and their order through the JVM's flight recorder.
