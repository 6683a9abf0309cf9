# A write that was retracted still held its event

- **Found by** a model testing the core.
- **How it showed.** An event was in an extract and written over HTTP, then retracted by id, and then in an extract at revision 3. It stayed at that source's unload.
- **Cause.** A holder's row counts against any revision in an extract, and the retraction left it there.
- **Fix.** An extract that revises a retraction ends the write's hold (`Hold.ended`). Another source's hold stays, since its extract may still have the event.
- **Cost.** A look-up for each such event.
- **Test.** `TwoHoldersTest.aWriteThatWasRetractedHoldsNoLaterExtractsEvent`.
