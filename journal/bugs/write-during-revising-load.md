# A write was lost if an extract revised it while loading

- **Found by** a model testing the core.
- **How it showed.** A feed wrote revision 1 while `load --replace` had revision 2 of the same ids. The writes between the load's comparison and its adoption went at that source's unload: 30 of 110.
- **Cause.** The revised event's holder got its row only when the load was compared.
- **Fix.** The adoption adds the rows that are lacking, at the same position (`RepeatedEvents.revisedBy`).
- **Rejected.** Sending the load again, which a steady feed could make go on for ever.
- **Cost.** Adopting an event file's extract looks up each event that revises another holder's. Not measured.
- **Test.** `TwoHoldersTest.alsoIfItIsWrittenWhileThatExtractLoads`.
