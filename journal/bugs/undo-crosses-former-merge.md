# An undo overruled the withdrawal of a record that was merged under former ids

- **Found by** a model testing the operator's tools.
- **How it showed.** `old` was merged into `new`, the source changed to local ids, and both withdrew. An undo of `new` listed `local:a:new`.
- **Cause.** A site marks such a merge as it does one that `--yes` let pass, and an undo denies those.
- **Fix.** The ledger takes no merge of a former name for overruled.
- **Cost.** If it was overruled too, the undo needs `--other-person`.
- **Test.** `WithdrawnMergesTest.anUndoLeavesTheWithdrawalOfARecordMergedUnderFormerIds`.
