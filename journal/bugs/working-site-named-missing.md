# A site that could answer was named as missing

**Found by** a model mending [the rule on returning sites](busy-site-named-missing.md), which left two tests marked. The third case was found by reading.

**How it showed.** An incomplete answer named a site that:

1. was silent for 3 s, and then worked for the other 6 s of the query;
2. had a request, or a reply too small to be offered, crossing a narrow link;
3. was a second away, while another site hung.

**Causes.** Any failure during a query let its answer name the site, and on an idle network so did any stall. Bytes in transit were no sign of work, and pings queued behind them. A call had 0.75 s to show a sign in a later run, whatever its round trip.

**Fix.** At the deadline a site is named only if it is down or stalled then, or still was in the second half of the query's time. A connection that spends most of 200 ms in the middle of a message counts as a sign for all of its calls, and tells its other end. The time to stall starts after the round trip.

**Rejected.** Naming only the sites that are away at the deadline would refuse a query whose site returned a moment before it, with true bounds in hand. Counting every reply as a sign for the connection's other calls would hide a replica that lacks one query's version.

**Cost.** Such queries get `out_of_time` in place of bounds. A replica behind a narrow link is passed over as a straggler, and no longer as silent.

**Tests.** `FailingSitesTest.aSiteThatStalledButHasLongBeenWorking…` (two) and `aFarSiteIsNotLeftOutOfTheRunWithoutAHungOne`. `HedgingTest.aSiteIsNotNamedWhileItsCallCrossesANarrowLink` has real sockets, and tries both directions.
