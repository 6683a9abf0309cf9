# When one of two sites returned, most waiting queries never used it

**Found by** the fault checker (seeds 1152 and 1101), once [a site that had returned could no longer be named](working-site-named-missing.md). Before that, these answers named it.

**How it showed.** Site b came back while site a could not serve. Eight queries were refused, on a machine with free cores, and 16 in the other seed. The gateways' logs show a run without both sites, and a second run that began only after 2.7 s or never.

**Cause.** Only so many queries with an answer in hand may go on for a fuller one. Those that had a turn got their answer without a alone, and kept the turn while they waited for a. Also, a run without b that a had stalled kept b out of every later fallback.

**Fix.** A turn ends with a fuller answer. A query that gets one at once leaves out only the sites that are stalling it or others, and does not wait to see that for itself.

**Cost.** Such a query may have one more run going.

**Tests.** `FailingSitesTest.whenOneOfTwoSitesReturnsEveryWaitingQueryGetsItsAnswerWithoutTheOther` and `aSiteThatReturnsIsUsedWhileAnotherStallsOnABusyNetwork`.
