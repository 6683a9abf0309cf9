# A site that was only slow was named as missing

**Found by** a model that compared the manual with the promises. The second case was suspected after a run at full size, and was shown in the simulation only.

**How it showed.** For 5 s after a site had been down or silent, and 15 s while one of its replicas was away, a call that took 0.75 s counted as a stall. The manual had gained this as an exception. A site was also named if its large reply took a quarter of the time limit to arrive.

**Cause.** The first rule was added so that queries which met a cold site got an incomplete answer in place of a refusal. In the second case, bytes in transit were no sign of work.

**Fix.** A failure before the query arrived no longer counts, and the manual's exception is gone. A reply that was offered counts as work while its replica answers pings. Three more cases are in [a file of their own](working-site-named-missing.md).

**Cost.** A query that a cold site cannot finish in time is refused, where it used to get bounds. Seeds 506, 930 and 1036 of the fault checker failed on such refusals before the rule was added, and may again. A node now [warms up first](cold-node-serves.md). Seeds 181 and 506 were each run once after the change, and passed.

**Test.** `FailingSitesTest.aSiteThatReturnedJustBeforeTheQueryIsNotNamedForBeingCold`, `aReturnedSiteIsNotNamedForBeingSlowWhileAReplicaIsStillAway` and `aSiteWhoseOfferedReplyIsStillOnItsWayIsNotNamed`. The first two asserted the old rule, and were turned round.
