# A correction of one event swallowed its Encounter's later admission

- **Found by** a model testing the clients and loaders.
- **How it showed.** A wrong transfer of an emergency visit was retracted. The next version was inpatient, and the load left out its admission and stay, with exit code 0. So it did after a correction of the visit's time or type.
- **Cause.** A correction whose code had gone took the event in its place for a [new coding](recoding-undoes-correction.md), and then the rest of that row.
- **Fix.** An admission, stay, discharge or transfer is matched only by its own code. A new coding falls with a happening only if all of its codes were corrected, also those that it has since lost (`CorrectedResource`).
- **Cost.** A visit that was wholly retracted gives an admission if it later becomes a stay. A retraction names one event.
- **What is meant.** The finder's fuzzer had 46 stories of 225 Encounters that differed from its model, and now has 9. In those that it printed, a visit was corrected under all its codes and then gained another.
- **Test.** `ChangedLaterTest.aRetractionTakesNoLaterAdmissionWithIt`.
