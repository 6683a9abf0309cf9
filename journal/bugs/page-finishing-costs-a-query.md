# Finishing an incomplete answer cost a `counts` token another query

- **Found by** a model testing the workbench in a browser.
- **How it showed.** On its last query of the day, the bounds gave way to the refusal.
- **Cause.** The page replaced the answer with any error, and the ledger charged every request.
- **Fix.** The bounds stay under a refusal. The ledger keeps each token's last 500 unfinished questions, as hashes of the snapshot, text and options, and does not charge those. A complete answer ends that, and so does a refusal for memory.
- **Rejected.** Making every repeat free is simpler, but lets a token average its running time, and [its ballast](memory-limit-tells-size.md), without limit.
- **Cost.** One more ledger command when such an answer is left incomplete, and one when it is finished. The answer waits at most 100 ms for it.
- **Test.** `WorkbenchOutageTest.aTokensLastQueryOfTheDayIsFinished` and `aWaitOutlastsANewTokenOnItsSnapshotAndSaysWhatIsInItsWay`.
