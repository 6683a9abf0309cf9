# After one failed sync, erased events stayed beside the log

**Found by** a model testing storage.

**How it showed.** The leader's log failed during a large write. After an erasure had exited 0, the write's file still had the pseudonym.

**Cause.** A closed log cannot say its last index, so the file got an index that no checkpoint reaches. It was then neither deleted nor counted as left.

**Fix.** The next pruning gives it the end of the reopened log. An erasure also takes files that no entry names, which waited ten minutes, and a failed deletion is tried again.

**Cost.** A follower that holds a file for a coming entry may have to copy it again during an erasure.

**Test.** `AttachmentsRaceTest.anErasureTakesTheFileOfAProposalThatFailed`.
