# How a replica learns that it has lost something

## The problem

Raft assumes that a disk never forgets. With B restored from an old copy and C lagging, B and C elect a leader that lacks acknowledged
entries. The usual advice is that restores must go through a special command, since a replica cannot tell from its own disk. We wanted no
command, and a replica that merely lags must still vote.

## Options

1. **Every restarted replica waits to hear from a leader before it votes.** Safe, but after a power cut of every node nobody ever does. Not built.
2. **Only the floor**: no replica leads without the witness's mark. It keeps acknowledged entries, but the restored replica still votes with a
   forgotten term, and the ledger's own witness is best effort.
3. **Notice the copy.** A file's inode number and change time cannot be set by `cp`, `tar` or `rsync`. Recording them catches every restore
   above the file system, at once and with no peer.

We use 3, with 2 behind it for volume snapshots. `twoStaleReplicasElectNobody` runs the scenario five ways, and switches the witness off
in the four where it should not be needed.

Option 3 has false alarms: a cluster moved to new disks is all copies. So a suspect keeps its data, and when *every* replica answers and no
election is possible, the most advanced log founds the group again. The same rule turned out to cover two lost disks, a restored backup and a
fork, so none of those has code of its own.

## The hash

Snapshots name a (position, hash) for seven days, so a replica must check old positions. A hash of the contents would need 8 bytes for each of
tens of millions of entries. Instead each leader draws a random id in memory, and the hash chains those: logs that agree on the tenure at a position
agree on everything before it. Term numbers would not do, because a restored disk can repeat one. This hash does not detect corruption; file checksums do.

## What we got wrong

- A newcomer that restarted before it was seated called itself `serving`. The random fault test believed it, emptied a second disk, and the
  group stopped. An operator doing the same would have too. It now stays `catching-up` until its log names it.
- A rejoining replica first deleted its old data to make room. After a move to new disks, that left one copy of three while the others were
  fetched. It now deletes first only when the disk cannot hold both.
- We let the ledger's witness be best effort at every election, so that a dead site could not stop it. The history checker (seed 101) rolled one
  ledger volume back, kept the only good copy down, and cut the ledger off from the sites for a few seconds. It elected a leader on the short log and
  gave patient numbers out twice. Insisting on every site replica would stop the ledger whenever one of 180 is down. So the strict rule applies only when
  a restarted replica's word is needed, and the third ledger node is away. Half of all site replicas was too weak: that half may have seen nothing.
  All of them was too strict: a power cut that kills one machine of each group would never end. It asks for a majority of every site, and the docs state the gap that leaves.
- In the same run, the misled leader learned of the floor and tried for good to hand over to a follower that lacked it too. While it led, the good
  copy could not form the group again. It now simply steps down.
- A candidate's answer from the witness was kept for 4 s, because an election asks several times, and we let the same answer verify the winner. See
  [fault-bugs.md](fault-bugs.md#a-leader-checked-against-an-old-floor).
- "A majority of every site" promised more than it gave. Only the replica that made a call kept the ledger's mark, usually the leader alone, so a majority could answer without it.

## How much a rolled-back ledger can be told from a healthy one

Take ledger nodes A, B and C, and sites S and T. A and B must be able to serve S while C and T are cut off. Now A and S go down, and B restarts. If B's volume was
rolled back, nothing that B, C and T hold differs from a run in which S wrote nothing. So one must either wait for A or S, or risk giving S's versions and patient numbers out twice.
Each way around that, all weighed on paper only, moves the cost somewhere more common:

| Option | Cost |
| --- | --- |
| Tell most *sites* of every entry that C lacks, before answering | A further 40 ms for every write and query while a ledger node is down, and a split that leaves the ledger with a minority of sites stops it. |
| Let B and C agree, while A is away, that neither will commit with A unannounced | It helps only if C has not restarted, so not after a power cut, and adds a stall when A returns as C fails. |
| Keep B's position outside its volume, in shared memory | It is gone after a reboot or with a container, which is when volumes are rolled back. |
| Elect, and fence S | When S returns with the lost mark, both histories have acknowledged writes. |

We kept the wait. It takes two ledger nodes down at about the same time and a whole site too, and five ledger nodes avoid it. What could be had cheaply, we took: a site tells most of its own replicas
before it uses an answer, but only if some ledger node lacks the entry; gateways are asked too; and a retired site, which would have been down for good, no longer counts.

## Each danger and its guard

**Marks.** A *mark* is a position in the log and a hash. Two replicas that hold the same mark hold the same entries up to it.
The hash chains the random ids of the leaders' tenures, so a replica can check a mark of any age from about 25 bytes for each
change of leader. Every read names a mark, and any replica that holds it can answer, even the last one alive.

**The floor.** Each group has a *witness* outside it: the ledger for a site, and the sites for the ledger. The highest mark
that the witness has seen is the *floor*.

| danger | guard | test |
| --- | --- | --- |
| A restored replica votes for one that lacks acknowledged entries. | Its identity file records the inode and change time of a file beside it, which no copy reproduces. | `LostDiskTest.twoStaleReplicasElectNobody` |
| The same after a volume snapshot is rolled back, which keeps both. | No replica leads unless its log holds the floor. A leader also unseats a follower that has less than it acknowledged. | the same, and `theLeaderNoticesAFollowerThatWasRolledBackUnseen` |
| The floor rises during an election, or a leader hands over without asking for it. | The winner asks the witness afresh. Until it has passed, it takes no proposal and sends no entry. | `NewLeaderTest` |
| A ledger volume is rolled back while the ledger is cut off from the sites. | Unless the replicas at hand rule a rollback out, most replicas of every site must answer before it elects a leader. | `twoStaleReplicasElectNobody`, `anOrdinaryFailoverNeedsNoWitnesses`, `RollbackTest` |
| Two histories arise all the same. | The one that contradicts the floor is set aside. | `aForkEndsOnTheAcknowledgedBranch` |
| A replica discards the only good copy. | It discards nothing until a leader has shown that it holds a fresh floor and can commit. | `twoStaleReplicasElectNobody` |
| A full disk empties the vote file. | The last whole one has a second name, and no vote is sent before it has. | `aVoteFileThatAFullDiskEmptiedCostsNoVote` |
| A file is corrupt. | Checkpoint, log and attachments are verified at every start, and all but the log daily and whenever a peer gets a bad copy. | `aCorruptFileLeadsToARejoinUnderANewId`, `LargeFileTest.aCorruptSourceIsFoundOutAndRepairedToo` |
| A bulk load's files are on one majority and its entry on another. | A replica stores an entry only after it has synced the files that it names. | `LargeFileTest.noReplicaStoresAnEntryWithoutItsFiles` |
| A deposed leader answers with old state. | There is no read of the newest state: callers commit a no-op and read at its mark. | `ProposalTest.aDeposedLeaderCommitsNothing` |
| A retried proposal is committed twice. | Commands are idempotent. | `RandomFaultTest` |

- If a majority really loses data, only the floor protects what was acknowledged. [The runbook](../docs/runbook.md#after-ledger-nodes-restart) says what the ledger does then.
- With one ledger node down and another just restarted, the ledger elects only if every site has a majority up: see [the runbook](../docs/runbook.md#after-ledger-nodes-restart).
- A log file that is deleted, or cut short, looks like lag. The floor and the leader's check cover it, as they do a rolled-back volume.
- A site elects no leader, and takes no replica back, while the ledger is unreachable. It acknowledges nothing then anyway.
- The leader sends each follower one batch at a time, and elections time out after about a second. Keep a group's replicas within some
  tens of milliseconds of each other. With a round trip of a second it still works, slowly: a vote that takes 0.8 s or more lengthens
  that replica's timeout to up to 3 s, for the next 20 s.
- A replica that missed a whole rejoin does not vote for the new member until it has caught up. In a group of 5 with two more down, that can
  delay an election until one of those returns.
