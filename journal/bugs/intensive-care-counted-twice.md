# One time in intensive care gave two transfers

- **Found by** a model testing the clients and loaders.
- **How it showed.** A first load gave a second `ADT:icu_transfer` to a patient with two rows that had not ended, such as a unit and its bed, or with three rows that overlapped in a chain.
- **Cause.** A time there ended where its first row was written to. An open row had no end, and a FHIR location was never open.
- **Fix.** Each row that is taken in prolongs the time, and one that has not ended holds what starts within a day (`IntensiveCare`). The location of an Encounter under way counts so if it has no end, is not `completed`, and no other ward starts later.
- **Ids.** A table's row that loses its transfer gets new ids, so a patient with two such rows is also settled by the old rule. On a cluster that 0.2.0 had loaded, the reload doubled nothing and kept its retractions.
- **What the fix broke,** on that cluster. A second transfer that 0.2.0 had retracted now belonged to no event, so a later delta stopped for a row that seemed gone. A load that drops such an id now counts as having its row (`RetractedByLastReleaseTest.norAtThatOfAnEventWhichItsRowNoLongerGives`).
- **And as a tester found.** At first an open row lasted until the next admission or discharge, which lost a real return from an ordinary ward. Ending it at any other ward would make it depend on rows of other loads, so it now holds one day. A FHIR location had also become an open span, which kept its patient there for ever. And the reload removed the second transfer where a site had retracted the first as the double; it now stops and names that retraction (`DoubledTransfers`, `RetractedByLastReleaseTest.aReloadStopsBeforeItRemovesTheTransferThatWasKept`).
- **Cost.** Those patients are settled twice. Not measured. A new bed that comes over a day into a time with no end is still a second transfer, since nothing tells it from a return.
- **Test.** `IntensiveCareTest`, the case `still-in-intensive-care`, and `RowsInTwoLoadsTest.aTimeInIntensiveCareLastsAsLongAsItsLastRow`.
