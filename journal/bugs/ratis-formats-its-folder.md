# Ratis could format a replica's log away

**Found by** a model reading Ratis 3.3.0's source. It was not seen on a real disk.

**Cause.** `RaftStorageImpl.analyzeAndRecoverStorage` formats the folder if `File.exists` is false for the vote and for the folder, as it is on any I/O error. If the next look succeeds, it deletes the log. A group of one then loses all that came after its checkpoint.

**Fix.** Each segment after the checkpoint has a second name while Ratis starts, and the next start puts back any that is gone. The names are dropped, durably, before the member takes a message, so they cannot bring back a truncated entry. The vote [has one too](ratis-deletes-the-open-segment.md).

**Cost.** A link for each of those and three syncs of a folder at each start.

**Test.** `PassingErrorTest.aLogThatRatisFormatsAwayComesBack` deletes the folder at that moment.
