# Ratis runs over the node's own RPC

## The problem

Ratis gives consensus, but four things that we need sit in its transport or next to it:

- A replica must not campaign unless its log holds the witness's floor.
- A follower must not store an entry before it has the files that the entry names.
- Its built-in snapshot transfer keeps sent chunks on the heap, resends everything on each try and does not sync what it receives.
- It listens on a port of its own, which would need its own authentication, and it writes addresses into the log.

## Options

1. **Ratis's gRPC transport, with a proxy for votes and `notifyInstallSnapshotFromLeader` for catch-up.** Not built. In the source, a
   follower refuses all entries while an installation is in progress, and the state machine is paused and reloaded from the RPC thread.
   The attachment rule would have needed the state-machine-data hooks as well. That is three separate mechanisms.
2. **Our own `RpcType` and `LogAppender`**, both extension points of Ratis. Chosen. Every message passes one class each way
   (`RaftTransport`, `RaftInbox`), so each gate is a few lines. Ratis can be closed and started again inside a live process, so
   catch-up, repair and a failed apply all end in the same tested path: verify the checkpoint, restore it, replay the log.

Elections, log matching, commit rules and joint consensus remain Ratis's. The price is that our appender does not pipeline.

## What we found in Ratis 3.3.0

| finding | how we knew | answer |
| --- | --- | --- |
| A leader checks that it still has a majority only when its event queue has been empty for an election timeout. Under load, a leader that is heard but hears nothing leads for good, and its heartbeats prevent an election. | Our one-way partition test passed, because it had no load. The random fault test (seed 4) ended with one replica of three leading for 30 s. | `Leadership` does the check itself. The test now has load, and times out after 30 s with the check removed. |
| `SegmentedRaftLog.close` joins its cache thread while holding the lock that the thread wants. | One test hung once. A loop of restarts during replay reproduced it within half a minute, and the stacks showed the cycle. | Stop that thread first, by reflection. 200 of 200 restarts then finished. |
| The appender's wake-up is lost if it comes just before the wait. | Read in `AwaitForSignal`. | A semaphore. |
| A repeated batch makes a follower forget later changes of members. After a failed write, it still finds the entry in its cache. | Read in `ServerState` and `SegmentedRaftLog`. | Repeated batches become heartbeats, and a follower vouches only up to its flush index. |
| A torn last entry inside the preallocated zeros fails its checksum, and the log does not open. After a power cut that could be every replica. | Read in `SegmentedRaftLogReader`. | We scan the log first, and tell a write that stops at a sector boundary from damage. |

## A wrong guess

We let a follower stall at the first entry whose attachment it lacked, and the leader retry after 100 ms. That caps catch-up at ten
attachments a second. The random fault test writes small attachments at about that rate, and three times in about 360 faults a newcomer took
over 10 s to be seated. We did not profile those, but this was the one limit that we could find. The follower now fetches a whole batch's files
at once, and waits briefly for them.

We also made failover slower ourselves. A leaderless replica surveys its peers on the same thread that verifies a new leader, and a paused peer
kept that survey waiting 1.5 s. With the leader paused, writes stopped for 3.0 and 4.0 s. The survey now ends when the replica is elected, and the
floor is fetched as soon as the leader falls silent: 1.1 to 2.2 s in eight pauses. The machine was less busy the second time (load 60 to 120 against 100 to 150).

## Two more, from running the tests on two starved cores

**A heartbeat committed an entry that it had not checked.** A replica of a new group stayed one entry behind for good. With no previous entry in a request, Ratis takes the previous index for 0 and not -1,
so a bare heartbeat commits entry 0. A founder that had won term 1 and lost it before sending anything thus committed its own first entry, and could never take its successor's. We lower the commit index of such requests
before Ratis sees them. `NewLeaderTest.aHeartbeatDoesNotCommitTheFirstEntryOfADeposedFounder` shows the same stuck state without that.

**Two candidates pass each other's pre-vote, and then split the vote.** With a round trip of a second that is common, and one run found no leader in 30 s. Now the candidate whose name sorts first
turns the other's pre-vote down, once, and an answer that comes after its round was given up also lengthens the timeout. From killing the leader of three to the next one, 100 times each, with 500 ms added to every message:

| | median | 90th percentile | slowest |
| --- | --- | --- | --- |
| before | 8.1 s | 14.1 s | over 30 s |
| after | 5.2 s | 7.4 s | 12.1 s |

The first version turned a rival down while *any* request for a vote was open. One to a paused leader stays open for the whole round, so that would have slowed the commonest failover; only a request to the rival counts.

## Checkpoints and catching up

The newest checkpoint and the log after it are a replica's whole durable state. A checkpoint is a folder of immutable files, mostly
hard links. One is taken after 4 MiB of commands and attachments, after 50,000 log entries, or after a compaction. The log before it is
deleted, except for an eighth of the state's size (8 to 512 MiB, and about 50,000 entries at most), kept for replicas that lag.

A replica copies a checkpoint in chunks of 1 MiB, four at a time, and verifies and syncs each file. It leaves a source that is silent for 3 s, resumes after a restart, and skips
files that it already has. It keeps its old data until the copy is complete, if the disk has room for both.

For fault tests, `HALVERN_NODE_OPTS=-Dhalvern.replication.checkpointBytes=16384` makes checkpoints and digests frequent and the log short.

"Nearly full" is less than 128 MiB free, or a sixteenth of a disk under 2 GiB. At a quarter of that, a replica also stops taking
entries from the leader and standing for election.

## Hand-over and catch-up, measured

The figures below are from one 32-core machine that other work kept at a load average of 35 to 110, over loopback.

| what | figure | method |
| --- | --- | --- |
| Longest gap between acknowledgments when a leader is stopped, and so hands over | 0.3 to 0.8 s (3 times) | 2 sites of 3 replicas as processes, 8 HTTP writers; commit `c5e149b` |
| An emptied site replica copies 4.7 GiB (269 million events) and serves again | 28 s, of which 11 s copying | One run, commit `56116c0`: three processes with `heap: 192m`, loaded by `generate --patients 540000`. The site acknowledged 574,000 events meanwhile, with no failure and none slower than 0.23 s. |
| A replica that missed all of that load does the same, as one of two that are up | 24 s | the same cluster, idle |

After the copy the source and the new replica each held 1.1 GB of memory of their own, the heap included; [Storage](../core/storage/README.md#memory) lists what a replica keeps off its heap.

`mvn test -pl replication -am -Dtest=RandomFaultTest -Dsurefire.failIfNoSpecifiedTests=false -Dfaults=200 -Dseed=7` runs groups of 3 and 5
through that many random faults under load.
