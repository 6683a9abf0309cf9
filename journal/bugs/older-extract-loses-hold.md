# A source that went back to an older extract no longer held an event

- **Found by** a model testing the core.
- **How it showed.** One source loaded revision 2 and then revision 1, and another had revision 2. Unloading the other removed the event.
- **Cause.** Revision 2 was handed to the other source, and revision 1 was stored beneath it with no holder's row.
- **Fix.** An extract whose revision falls gets a holder's row too, also under `--instead-of`.
- **Cost.** One row for each such event, until the next `--replace`.
- **Test.** `TwoHoldersTest.anOlderExtractHoldsWhatAnotherSourceHasRevised`.
