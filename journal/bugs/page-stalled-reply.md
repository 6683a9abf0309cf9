# A reply that stalled after its head was never reported

- **Found by** a model reading [the fix for a hung gateway](page-hung-gateway.md).
- **How it showed.** "Asking the sites…" stayed for ever.
- **Cause.** The time limit ended with the reply's head, so that a long export is not cut off.
- **Fix.** A reply that has begun is given up after 15 s of silence.
- **Cost.** None known.
- **Test.** `WorkbenchMishapsTest.aReplyThatStallsAfterItsHeadIsReported`.
