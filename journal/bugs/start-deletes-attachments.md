# A start deleted attachments that were still wanted

**Found by** `ReplicasTest.anEmptiedReplicaCopiesALargeState`, which failed once on a busy machine. Its log was not kept, so the first fault below is its likely cause, not a proven one.

**A write was refused.** A founder that is slow to start finds its group founded without it, discards its folder and rejoins. That deleted the file of a proposal that was waiting there. No peer could copy it, and after 15 s the write was refused. Any replica that rejoins under a large write did the same. Nothing acknowledged was at stake, since every replica pins the file before it stores the entry.

**A replica could acknowledge an entry without its file.** Reading the first fault showed this one. A copied file gets its final name, waits for its folder's sync, and is only then held. A restart of the member in between deleted it as a stray, and the copy then recorded it as held. The replica acknowledged the entry, failed to apply it, and was rebuilt. For those seconds an acknowledged write could be on one disk alone. No run has shown it.

**Fix.** A discard spares pinned files. A copy is held only if it is still there, which is checked under the lock that deletions take.

**What is left.** A replica that sets its history aside moves a waiting proposal's file with it, and that write is refused.

**A wrong guess.** With the first replica started late on purpose, it had no seat yet in four runs of six when the test emptied the third. We expected the group to be stuck, but it recovered each time, so the test stays as it is.

**Tests.** `LargeFileTest.aProposalKeepsItsFileWhileItsReplicaRejoins` and `AttachmentsRaceTest`.
