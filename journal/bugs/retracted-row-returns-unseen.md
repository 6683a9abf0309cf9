# A retracted row came back in three more ways

- **Found by** a model testing loads, and by reading.
- **How it showed.** With no stop, an event file gave the row another id of its own; a row left, and came back later with another id and date; a FHIR server copied the resource under a new id.
- **Cause.** The judge saw only derived ids, watched a row that had left only by its date, and did not watch a resource that stayed.
- **Fix.** A named file's rows get an `Original` whatever their ids. A row that has left is watched by its value too, and a corrected resource by its date and value together.
- **Cost.** Each revised event of a write is looked up once more. A patient's later result with the retracted number stops one load.
- **What is left.** A row that comes back later with another id, date and value, or with no value, is the same input as a plain new row, which must not stop.
- **Tests.** `CorrectionsHoldTest`: `aFilesCorrectionOfItsOwnIdStopsOnlyTheExtractThatRenumbersIt`, `aRowThatHasLeftStopsItsReturnOnAnotherDate`, `aRetractedResourceStopsItsCopyUnderANewId`.
