# Hearing every replica after a full stop

**Problem.** A restarted ledger took most of a site's replicas for the site. If one had lagged, and one went back with the ledger, the silent third had the only copy of a write, withdrawal or revocation, and was overlooked. This replaces what [the first rule](who-vouches-for-the-ledger.md#when-every-copy-is-lost) says of a lone replica. The argument was written before the code.

## Writes

A replica *knows the floor* once its running process has had it from a ledger that knew it. Its mark in memory then covers every earlier write, and it cannot forget a later one. Being sure of the withdrawals is not the same, since a ledger may be that while it doubts the site.
A site is confirmed by:

1. most replicas that know the floor, which meet the majority that was told of any write; or
2. all replicas, once one leads, and the ledger has what that one had applied.

Marks alone would not do for the second. A replica may hold a write without its mark, while both holders of the mark went back. But a site that the ledger doubts elects only a log that is as advanced as every replica's, so its leader has the write.
If the leader is ahead, the ledger takes the site's reports, and keeps it missing until they reach that position. No mark contradicts the ledger by then, which is all that taking reports has ever needed.

No leader is awaited at a site of one replica, whose marks share the disk with its log, at one that has never reported, or at one where no replica holds even the floor. That one serves nothing until its loss is accepted.

## Withdrawals and revocations

Unless half of the sites are unbroken, every replica of every site must be heard. A site's unbroken majority may have missed an act that its silent replica was told of.

## What it costs

After a full stop, one dead replica keeps its site missing and the network waiting. It can be started, empty if need be, and [`stop-waiting`](ending-a-wait.md) frees the other sites meanwhile. Rolling restarts, and restarts of the ledger alone, wait no longer than before.

## What is left

A snapshot from the time of doubt can be finished once the site is confirmed. If the ledger and *both* holders of a write's mark went back, it lacks that write. Its twin is a power cut with a write under way, after which such snapshots are promised to finish.

## Tests that were replaced

`ForgetfulSitesTest.afterAFullStopEveryReplicaIsHeard` waited for two restarted replicas to confirm their site, which is the second bug. It now demands refused tokens too, and an end to the doubt.
The checker's judge demanded a site once most of its replicas were back. It now does so once all are, or most that never stopped.
`GrowingGroupsTest.aSiteGrowsWhileEverythingIsStopped` took a write after a full stop with replicas still down. It now starts those too.
