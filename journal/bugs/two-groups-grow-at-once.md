# Growing the ledger and a site at once, with a node of each down, stops the site (open)

**Found by** a model testing the fix for [growing groups](added-nodes-stop-the-group.md).

**How it showed.** Both went from three nodes to five in one edit, just after each one's leader was killed. Four of five were up in each, and the site took no write until the dead nodes returned. Nothing was lost.

**Cause, by reading.** `Continuity` counts a majority of the configured nodes, so two unbroken ones of five look like a restart. The site is then in doubt until three of its five replicas serve. Its new replicas need a leader for that, and it elects none while it is in doubt.

**Not fixed.** It was found too late to try. Counting seats, and not configured nodes, may end it, but changes the quorums that guard against a rollback.

**Test.** `GrowingGroupsTest`, marked as a known bug. It showed in one run of three, since the test does not force the order.
