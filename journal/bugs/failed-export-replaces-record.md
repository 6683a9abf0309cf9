# A failed export left the old table beside the new record

- **Found by** a model testing the clients.
- **How it showed.** `cohort --force` ran out of room. It left a table of 20 rows beside the record of 19,980 members, and the old table's snapshot id was gone.
- **Cause.** The record was put in place before the table was unpacked.
- **Fix.** Both are unpacked and synced as drafts, and only then renamed, the table first.
- **Left.** A crash between the two renames parts them. The record's `tableSha256` shows that.
- **Cost.** None.
- **Test.** `CohortExportTest.aTableThatCannotBeWrittenLeavesTheOldRecord`. It blocks the table's name, since a test cannot fill a disk without root.
