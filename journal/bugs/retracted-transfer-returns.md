# A retracted transfer came back by another row of its time

- **Found by** reading the code, and then shown by its test.
- **How it showed.** An Encounter's transfer to intensive care was retracted. A delta with another Encounter of that time gave a transfer again, with exit code 0.
- **Cause.** The site compared new transfers with live events, and a FHIR location gives no other event.
- **Fix.** A row that gives a transfer leaves a memo with its times (`Awaited.INTENSIVE_CARE`), which comes and goes with the row.
- **Rejected.** Keeping the times with the retraction. That outlives the resource, so it would stop loads for ever.
- **Cost.** One memo, with a set of tags of its own, for each time in intensive care, at every site of a dealt load. Not measured.
- **Test.** `ChangedLaterTest.aRetractedTransferStillStandsForTheOtherRowsOfItsTime`.
