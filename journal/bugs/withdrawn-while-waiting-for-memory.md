# A list that waited for memory had a patient who withdrew meanwhile

- **Found by** a model testing 0.6.0.
- **How it showed.** Beside slow downloads, 2 of 23 lists had a patient whose `withdraw` had ended 5 to 8 s earlier.
- **Cause.** The last check came before the wait for the reply's memory.
- **Fix.** [One check before the first byte](../the-last-check.md).
- **Cost.** One more call to the ledger for a query of over a second.
- **Test.** `LastCheckTest.noAnswerHasAPatientWhoWithdrewDuringItsLastWait`.
