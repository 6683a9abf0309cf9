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
