# A span that is clipped to a first date holds another zone's evening before

**Open.**

- **Found by** a model with a brute force of its own, written from the contract.
- **How it showed.** A stay starts on 2 March at 00:00+01:00. With `CLIPPED FROM "2020-03-02"` it holds an event of 1 March at 21:00-05:00. A stay that began earlier does not. The reference agrees with the engine.
- **Cause.** The clip cuts nothing there, so the start goes by its instant.
- **Not tried.** Stretching the starts too, as [the ends now are](clip-holds-the-next-date.md).
- **Test.** `LocalDatesTest.aClipHoldsNoEveningBeforeItsFirstDateInAnotherZone`, marked.
