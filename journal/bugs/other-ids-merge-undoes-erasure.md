# A merge that came with other ids brought an erased history back

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** `local:a:old` was erased. The next export merged `old` into `new`, and was loaded with `--ids network`. It exited 0, and the erased events were stored under `new`.
- **Cause.** Each change had its check, and the two together passed both. The check of other ids saw only patients who have events, which a merged-away record has not. The check of merges saw only the new names.
- **Fix.** The first also asks about the records that the load merges away.
- **Cost.** Two stops in turn: for the record's new name, and then for its survivor.
- **Wrong guess.** That hiding had the same gap. The site still knows a hidden name, so that load stopped already.
- **Test.** `WithdrawnMergesTest.aMergeThatComesWithOtherIdsBringsNoErasedRecordBack`.
