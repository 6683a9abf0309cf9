# Erasing the survivor of a mistaken merge costs the other person a corrected event

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** `old` had a corrected result, and was merged into a patient who was then erased. The server parted them. The load exited 0, and that result did not return, as an uncorrected one does.
- **Cause.** The correction followed the merge, and what the erasure left of it outranks the source. It is [this bug](unmerge-loses-corrected-event.md) in the other order, where no merge is new and so nothing stops.
- **Fix.** The load that parts them stops and names the event. With `--yes` it is saved as the export has it, to be corrected anew. A merge into an erased record that `--yes` let pass now ends the same way.
- **Why a stop.** The corrected value went with the erasure. Saving the export's unasked would undo a correction, which may also have moved the event to another erased patient.
- **Test.** `ErasedCorrectionsTest.aCorrectedResultReturnsWhenItsRecordIsPartedFromAnErasedOne`. It replaces one that demanded the uncorrected value with no stop, and checks both orders, the stop, the value and the new correction.
