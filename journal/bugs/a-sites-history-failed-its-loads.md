# A site's history made its loads fail

**Found by** a model testing 0.6.0. After 1,000 daily files, an OMOP folder failed with "it has stopped reading", after minutes of the replica's cores. With 8 million revised events, a file for a named source took 62 s of a core and not 2.

**Cause.** The first read every row once for each source, to learn whether the site had another data set. The second looked up the original of every revised event at the site. Each replace and unload also looked up the event of every holder's row.

**Fix.** `SourceRows` chooses many sources in one pass, and passes over segments and series that lack a tag. An event file starts from its own source's rows (`CorrectionScan`). A hand-over looks up only the ids that go (`IdSieve`). The two loads now take 6 s and 2 s of the replica's cores.

**Cost.** 8 MiB while a load removes rows at a site that has holders' rows.

**Test.** `ManyCorrectionsTest`.
