# The heaviest writes ended a replica again, by three new ways

- **Found by** the model that was charging a merge's series, by reading what else lay on the heap.
- **How it showed.** The request of [the tagged write](tagged-write-kills-replicas.md), 100,000 events with 32 differing tags, went to a replica of 512 MB. With a no-break space after each pseudonym, it ended the replica with `OutOfMemoryError`. As a part of a correction it got 503 after 35 s, and was not saved.
- **Cause.** Such events fit only while they are encoded or packed, and three later fixes each kept all of them as objects: the receiver, what was sent for each event whose text is not normal; every replica, a part together with its holders' rows; and every replica, the corrections whose ids might be a data set's. The third was found by reading, and alone it was still saved.
- **Fix.** The receiver keeps only each event's hash, which is all that a part needs. The holders' rows are added to the packed batch, and corrections are noted by their places in it. Entries, verdicts and a part's hash are unchanged.
- **Cost.** One SHA-256 for each event whose text is not normal. Not measured.
- **Test.** `SmallHeapTest.soIsSuchAPartOfACorrection`, which has all three.

The first form added a part's holders' rows to its batch before the part was counted, so `maxCount` grew by twice its rows. `MissingSiteTest` failed on that in CI.
