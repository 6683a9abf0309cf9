# A waiting answer finished on another snapshot

- **Found by** a model testing the workbench in a browser.
- **How it showed.** After a new token the page ran on the newest snapshot, or dropped the wait without a word.
- **Cause.** The retry used the first question, which named no snapshot.
- **Fix.** The runner keeps the unfinished question with its snapshot, and a new token takes it up.
- **Cost.** None.
- **Test.** `WorkbenchOutageTest.aWaitOutlastsANewTokenOnItsSnapshotAndSaysWhatIsInItsWay`.
