# Finishing an incomplete answer costs a `counts` token another query

- **Found by** a model testing the workbench in a browser.
- **How it showed.** On its last query of the day, the bounds gave way to the refusal.
- **Cause.** The page replaced the answer with any error, and the ledger charges every request.
- **Fix.** The bounds stay, under the refusal. The second charge is still open: the ledger would have to remember which questions it left incomplete.
- **Cost.** None.
- **Test.** `WorkbenchOutageTest.aWaitOutlastsANewTokenOnItsSnapshotAndSaysWhatIsInItsWay`. `aTokensLastQueryOfTheDayIsFinished` is marked as a known bug.
