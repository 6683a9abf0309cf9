# A site that had long returned was named as missing

**Found by** a model testing the answers that are due.

**How it showed.** A query met a pause of 3 s at site b, and named b 30 s later. Meanwhile 32 other queries waited for site c.

**Cause.** Only so many queries with an answer in hand may go on for a fuller one, so that they do not all fall upon a site as it returns. That limit was shared by all sites.

**Fix.** It is counted for each set of missing sites. Queries that wait for a newer version of them do not count either, which was shown in the simulation only.

**Cost.** More such queries can run while several sites fail. Not measured.

**Test.** `FailingSitesTest.queriesThatWaitForOneSiteDoNotKeepAnotherFromASiteThatHasReturned` and `queriesThatWaitForANewVersionDoNotKeepAnotherFromAnOlderOne`.
