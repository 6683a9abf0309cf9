# Refusals for overload had become quicker and final

**Found by** a model that read the history of the manual. The third point showed in a burst on a real cluster.

**How it showed.**

1. The clients did not take `overloaded` to another gateway, though its `retry` is `elsewhere`.
2. A costly query gave way for up to 60 s, and the manual's "at most 8 s" had been deleted.
3. A burst that came just after an overload lost 122 of 570 queries, while no answer took 2 s.

**Cause.** The first two were made for speed at fifty times the brief's rate. In the third, the gateway stayed in its state of overload for 4 s after its last refusal, and a new burst renewed that.

**Fix.** The clients try another gateway while time is left. The delay is capped at 8 s. An overload ends as soon as a place is free that nobody waits for. The early refusal itself stays: while every place is taken and the queue grows, waiting longer answers no more queries.

**Cost.** Not measured again. With retries, [46 queries ran out of time against 11](../backlogs-and-returning-sites.md#overload) at 100,000 an hour. On four seeds the cap changed the simulated burst and fivefold rate by less than the seeds differ.

**What failed.** We first made the delay the plain cost up to 8 s. The simulated burst's slowest everyday query then took 6,020 ms of its 6,000, so the old curve stays below the cap.

**Tests.** `AdmissionTest.aBurstJustAfterAnOverloadIsWaitedOut` and `aCostlyQueryGivesWayForAtMostEightSeconds`. `HalvernClientTest.anOverloadIsTakenToAnotherGatewayWhileThereIsTime` asserted the opposite, and was turned round. `PackagesTest.theyTryAgainAfterAnOverloadAndNotAfterALoss` holds Python and R to it.
