# A late vocabulary replaced a newer one

- **Found by** a model following other testers' leads.
- **How it showed.** An upload timed out at a paused gateway, and a newer one was loaded. When the gateway woke, `UNDER` lost a patient.
- **Cause.** The last to reach the ledger won. The key did not help, since this was the first copy to arrive.
- **Fix.** [Turns](../turns-of-an-admin.md), where the options and the cost are.
- **Test.** `LateActsTest.aVocabularyDoesNotReplaceALaterOne`.
