# An undo overruled another record's withdrawal across an unsure link

- **Found by** a model testing the operator's tools, and by reading for retired sites.
- **How it showed.** `old` was merged into `new`, and the source changed to local ids. `old` and `local:a:new` withdrew. An undo of the second listed the person.
- **Cause.** Every undo counted as the admin's word that the record is a stranger to its unsure links.
- **Fix.** The undo of a record's own withdrawal denies only a merge that its site has overruled.
- **Wrong guess.** That it should deny none. `anOverruledMergeStopsOnceAndNoUndoCrossesIt` failed.
- **Cost.** A stranger who had withdrawn too took a second undo, [which was a bug too](repeated-undo-shows-linked-record.md).
- **Tests.** The two `WithdrawnMergesTest.anUndoLeavesTheWithdrawalOf…`.
