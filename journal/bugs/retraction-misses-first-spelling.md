# A retraction left 0.1.0's copy of an event

- **Found by** a model testing the fix of [padded writes](padded-write-doubled.md).
- **How it showed.** 0.1.0 stored an id with its accents apart, and 0.2.0 stored a repeat or a retraction under the composed id. A retraction of the same text got 200, and the patient stayed a member.
- **Cause.** `FormerSpellings` took the first id that it knew.
- **Fix.** A write also retracts lower revisions under the other ids of its text, in the same request. A part is still known by what was sent.
- **Cost.** One more row for each such copy.
- **Test.** `WritePathTest.aWriteReachesTheCopiesOfBothEarlierReleases`.
