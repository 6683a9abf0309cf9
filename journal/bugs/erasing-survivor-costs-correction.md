# Erasing the survivor of a mistaken merge costs the other person a corrected event

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** `old` had a corrected result, and was merged into a patient who was then erased. The server parted them. The load exited 0, and that result did not return, as an uncorrected one does.
- **Cause.** The correction followed the merge, and what the erasure left of it outranks the source. It is [this bug](unmerge-loses-corrected-event.md) in the other order, where no merge is new and so nothing stops.
- **Still open.** The site no longer knows whom the correction named. If it had moved the event to another erased patient, the row must stay out.
- **Test.** `ErasedCorrectionsTest.aCorrectedResultReturnsWhenItsRecordIsPartedFromAnErasedOne`, marked as a known bug.
