# A gateway that paused in mid-export held clients for half a minute

- **Found by** a model testing the clients.
- **How it showed.** With the gateway stopped after its first bytes, `cohort` took 30 s, Python 19 s and R 25 s, though another gateway was idle.
- **Cause.** The rule for moving on applied only until the reply's head had come. Java already watched a JSON answer to its end, but exports took a second path.
- **Fix.** Java has one path for both. In Python and R the rule now asks whether anything has come in the last half second, and no longer whether the reply has begun.
- **A trap.** In Java the reader of an attempt that was given up can outlive it, so each attempt writes a draft of its own.
- **Cost.** Python and R read a reply in pieces; not timed. `exportCohort` now needs to create a file in the target's folder.
- **Tests.** `HalvernClientTest.aGatewayThatFreezesInMidExportIsLeftForAnother`, and `silent-in-mid-reply` in the packages' tests.
