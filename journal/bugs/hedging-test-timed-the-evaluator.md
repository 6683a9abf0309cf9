# A test of hedging failed on a crowded machine

- **Found by** a model running the tests: `HedgingTest.aReplicaThatAnswersPingsButLagsItsRoundIsHedged` once took 1,029 ms of its 1,000.
- **Cause.** The test's, not the gateway's. A straggler is hedged after twice the time that the other sites took, and then the sibling's call and a second round follow. So the test timed four evaluations of 2,000 patients in a cold JVM. Only the test of narrow links needs so many.
- **Fix.** The two tests with that limit have 50 patients. The limit is the same. With six JVMs on two cores, 30 of 60 such answers took a second or more before, with a median of 956 ms. After, the median was 332 ms and the longest 598.
- **What it missed.** The limit is also met with the rule for stragglers turned off, since a silent call is repeated after 750 ms. `FailingNodesTest.aReplicaThatAnswersPingsButLagsItsRoundIsHedgedLongBeforeItIsStuck` now allows 200 ms of simulated time, and fails without that rule.
- **A wrong guess.** That the warm-up had spent the budget of hedges. It had used at most five of six.
