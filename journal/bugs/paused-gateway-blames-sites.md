# A gateway blamed the sites for its own pause

**Found by** a model reviewing the code. It was shown in the simulation only.

**How it showed.** After a pause of the gateway, its timers ran before it had read the sites' signs of work. Every site with an open call was marked as just failed, and runs without them began.

**Cause.** A call's silence was read from the clock.

**Fix.** It is read from a clock that counts at most two ticks between one event of the flow control and the next.

**Cost.** A gateway whose own timers are over half a second late finds a stall later. Not measured.

**Test.** `FailingSitesTest.aGatewayThatWasPausedBlamesNoSite`.
