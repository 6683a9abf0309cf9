# One time in intensive care gave two transfers

- **Found by** a model testing the clients and loaders.
- **How it showed.** A first load gave a second `ADT:icu_transfer` to a patient with two rows that had not ended, such as a unit and its bed, or with three rows that overlapped in a chain.
- **Cause.** A time there ended where its first row was written to. An open row had no end, and a FHIR location was never open.
- **Fix.** Each row that is taken in prolongs the time, and an open one lasts until the next discharge or admission, or for 90 days of silence (`IntensiveCare`). The location of an Encounter under way is open if it has no end, is not `completed`, and no other ward starts later.
- **Ids.** A table's row that loses its transfer gets new ids, so a patient with two such rows is also settled by the old rule. On a cluster that 0.2.0 had loaded, the reload doubled nothing and kept its retractions.
- **What the fix broke,** on that cluster. A second transfer that 0.2.0 had retracted now belonged to no event, so a later delta stopped for a row that seemed gone. A load that drops such an id now counts as having its row (`RetractedByLastReleaseTest.norAtThatOfAnEventWhichItsRowNoLongerGives`).
- **Cost.** Those patients are settled twice. Not measured. Someone who goes back to intensive care within an unfinished stay, and whose first row was never closed, now has one transfer.
- **Test.** `IntensiveCareTest`, the case `still-in-intensive-care`, and `RowsInTwoLoadsTest.aTimeInIntensiveCareLastsAsLongAsItsLastRow`.
