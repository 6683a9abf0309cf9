# `--wait` gave up if the gateway died before its first answer

- **Found by** a model testing the clients and readers.
- **How it showed.** With the only gateway killed and back after 15 s, `query --wait 2m` exited with 1. Waits also ended on a first `no_ledger`.
- **Cause.** The first request was made outside the loop that retries. Python and R had it inside.
- **Fix.** The first request is retried until the wait is over. Both loops pause for a second after a refusal.
- **Cost.** None.
- **Test.** `HalvernClientTest.aWaitOutlastsFailuresBeforeTheFirstAnswer`.
