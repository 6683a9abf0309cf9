# Deleting a merged-away record made its site forget the merge

- **Found by** a model testing withdrawals of merged records, on a running cluster.
- **How it showed.** `old` was merged into `new`, and a later whole export lacked `Patient/old`, while a result still named it. `withdraw new` exited 0, and answers listed `old`, on older snapshots too.
- **Cause.** The command took care not to report a deletion as an unmerge. But the site took any event under the old id for one.
- **Fix.** Only an event of the record's own Patient resource parts it.
- **Cost.** A load that cannot compare with the source's kept rows does not part a Patient that has no birth, sex or death.
- **Test.** `WithdrawnMergesTest.aMergeOutlastsTheDeletionOfItsOldRecord`.
