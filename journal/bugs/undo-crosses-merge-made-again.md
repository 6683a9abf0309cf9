# An undo crossed a merge that was made again after a restore

- **Found by** a model testing the fix in [restore-revives-mistaken-merge.md](restore-revives-mistaken-merge.md), which caused it.
- **How it showed.** A merge, a backup, a parting, a restore, and a load with the merge again. Both records were withdrawn, and an `--undo` of the survivor alone listed the person.
- **Cause.** The site sees no change in that load, so the merge stays one that only a restore has brought back. Those counted as overruled, and any undo denies an overruled merge.
- **Fix.** Such a merge is only unsure. The undo of a record's own withdrawal no longer denies it.
- **Cost.** If the merge is mistaken and both have withdrawn, an undo of one needs the parting load, or `--other-person`.
- **Still open.** An erasure of the survivor does not follow that merge into older snapshots. It exits with 3 and names the record, whose own erasure settles it. A fix needs a load to tell the ledger which unchanged merges it has read.
- **Tests.** `RestoredPartingsTest.anUndoLeavesTheWithdrawalOfARecordThatIsMergedAgain`, and the marked one after it.
