# A candidate could overwrite a vote that it had just granted

- **Found by** a model reading the changes to Ratis since 3.3.0 (RATIS-2761). No run has shown it.
- **Cause.** The election's thread locks an adapter, not the server. It reads its term, and may write it after the server has granted a vote in a later term. The file then goes back. After a restart the replica could vote again in that term, and so help to elect two leaders.
- **A wrong guess.** Ratis waits for the election to end before it answers a vote, which looks like a guard. But it does not read the file again, and it does not wait if a leader's message ended the election first.
- **Fix.** A vote is granted only once no election's thread is left and the file still has the vote. Otherwise the replica starts again, and has promised nothing. A candidate asks for votes only once the threads of its earlier elections are gone, since one of them could raise the term of a leader.
- **Not taken.** A patched copy of the class would put Ratis's code in this repository. Taking the adapter's lock by reflection would deadlock, since the vote waits for the thread that waits for that lock.
- **Cost.** One read of a small file for each vote that is granted.
- **Tests.** `BareRatisFaultsTest.aCandidateWritesItsTermWithoutTheServersLock` fails once Ratis has the fix, and the guard can then go. `FollowerTest.itGrantsNoVoteThatItsOwnElectionOverwrites` holds the thread up at a pipe, and makes its late write for it. Nothing tests the candidate's wait.
