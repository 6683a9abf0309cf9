# Fixed ranges of patients, without sorting the stores

## The problem

420f50c dealt a query's patients into shares on one gateway, after a round of presence that only that gateway merged. Every request then listed patients by the site's own numbers,
through a directory of 40 million entries. That step was serial, and a far site's round trips were paid once for presence and again for each wave of shares.

## Options

| | For | Against |
| --- | --- | --- |
| Bands and shares, as released | A share reads one stretch of each segment | The serial first step; bands depend on the order in which sites met their patients |
| Ranges by hash, with each store sorted by range | A part reads one stretch, and replies need no sorting | Every stored segment must be rewritten on upgrade, a load must sort by hash, and a replace loses the order that makes it fast (87,000 events a second without it) |
| Ranges by hash, with the stores as they are | No migration, and loads are untouched | With k parts, a call reads a scattered k-th of the patients, and sorts its reply |

We built the third. A patient's name on the wire is their *rank*: their place among the site's patients of that range, in the order in which the site met them. Site and gateway each work that out from the list of names,
and every request carries a digest of the counts, so a disagreement is an error and never a wrong patient.

The second was not built, so its gain is only bounded from above: it could at best make many parts as cheap as one. In `experiments/query-path`, a quarter of the ranges cost up to 1.4 times a quarter of the whole on wide shapes (`most-patients`: 26 core-seconds against 19), and more for lists of thousands of codes, which each call resolves.
Later, [numbering new patients by range](reading-in-parts.md) got most of its gain with neither cost.
Calls of one query that reach one replica together share what they read of the whole site.

## What is left

Every gateway still holds the whole directory, since any may be given any part. A gateway that owned fixed ranges could hold only those, at the price of a copy when another takes over.
