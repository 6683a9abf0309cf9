# A bulk load takes two log entries

## The problem

A file of millions of events must be saved whole or not at all, on a majority, without holding up live
writes. Two kinds of work stand in the way: building segments, and checking the file's ids against the
store.

## The choice

The replica that receives the file builds its segments once, and the others copy them. For 15 million
events the builder used 33 s of CPU and each other replica 6 s, so building on all three would have cost
about twice as much in all. The client parses the CSV (19 s of CPU), which keeps that work off the site
and lets it name a bad row by file and line.

The id check cannot be shared, because each replica has compacted differently. With one entry it would
run on the apply thread, with every live write behind it. So the first entry only *stages* the files,
each replica checks them in the background, and a second entry *adopts* them after rechecking what has
changed meanwhile.

One site of three replicas, 9.9 million events (173 MiB) into a store of 10 million, on a busy machine:

| | copying | checking | adopting |
| --- | --- | --- | --- |
| new events | 1.1 s | 0.3 s | 67 ms |
| the same file again | 0.7 s | 44 s | 43 ms |

After the first row the second entry looked hardly worth having. The second row is why it is: every id
matches and must be compared, and that is what any retry does. The store has since made that comparison
faster, but it still grows with the file, and adoption does not.

Staged files are part of the replicated state, and go into checkpoints. No replica deletes them on its own
judgement. If the proposer dies, the leader logs a third kind of entry that drops them, and doing so too
early only makes the client send the file again.

A file that fits the store's tail is saved as an ordinary write, so that many small files do not become
many small segments.

## A wrong turn: when to checkpoint

A checkpoint holds hard links to segments, so after a compaction it keeps the replaced ones on disk. The
first rule asked for a checkpoint whenever the number of segments fell. Reading the store's code showed
that this feeds itself under live writes: a checkpoint flushes the tail, which causes a merge, which
lowers the count. The rule now adds up the checkpoint's files that the store no longer uses, and asks when
they pass 2% of the store.

That rule was wrong too, and only a profile at full size showed it: checkpoints were 8% of the largest site's CPU, and appeared on small sites as well. It compared file names, but
the store links a loaded segment under a new name. So every loaded segment counted as replaced, and every loaded site took a checkpoint each five seconds. Each of
them held up the apply thread to flush the tail and rewrite the whole patient table. The store now compares segments by the names in its manifest, and a checkpoint only pins the
state while writes wait. `CheckpointTest` holds both.

## Where a load's CPU goes

One file of 12.1 million events into one site of three replicas, all JVMs new and under the flight recorder, on a 32-core machine at a load average of 90 (commit f97f9b7):

| | CPU | Events a second for each core |
| --- | --- | --- |
| The replica that builds | 26.5 s | 455,000 |
| With the client (19.5 s) and the other two replicas (5 s each) | 56 s | 215,000 |

The goal was 500,000, and is missed. The builder's profile is flat: gathering rows into segment order is 13% of its Java samples, liveness checks of off-heap memory 12%, and finding each
row's series 9%. In the client the CSV library is 38%. Nothing was changed for this: no single cost is large enough to close the gap.

### A second pass

A profile of 10 million events into one replica, on a machine at a load average of 50, gave the command 11.6 s of CPU and the replica 16.7 s. Over a quarter of that was the two JVMs' compilers, which is a fixed cost. Much of
the rest was cache misses.

| Change | Outcome |
| --- | --- |
| A buffered row is one record of about 24 bytes, with its sort keys in columns, in place of 48 bytes and an id elsewhere | Kept |
| Working memory is in huge pages, and grows eightfold where untouched pages are free | Kept |
| The id index is sorted in piles that fit the cache | Kept |
| The command's table of codes holds short ones in their slots | Kept |
| A CSV handler that reuses the string above an equal cell, and a remembered last time | Dropped: 9.7 and 7.6 s became 7.7 and 8.1 |
| Touching 128 events' series together, so that their misses overlap | Dropped: 9.3 and 10.3 s became 9.6 and 10.5 |
| Less inlining and no loop unrolling in both JVMs | Dropped: 34.9 s became 34.1, and nodes would have run queries that way too |

The four that were kept, with the [checked reads](damage-under-a-running-node.md) that came at the same time, took all processes from 38.5 s of CPU to 34.9, side by side at a load average of 95.
We had expected more than twice that gain. The older code had measured 27.4 s when the machine was less busy, so the machine's other work moves this figure more than the changes did.

`experiments/one-machine/run load 2000 20000 80000`, in events a second for each core, counting the command and all nodes:

| Load average | 10 million events | Then 40 million |
| --- | --- | --- |
| 31 to 34 (ac1d892) | 410,000 | 753,000 |
| 120 to 130 (f0dbc8f) | 371,000 | 494,000 |

So the goal is met for a large file into warm nodes, and missed for 10 million events, where starting and compiling weigh more.

### A third pass

This time the profile came from `perf`, which also sees the compilers and the kernel. At a load average of 12 the file of 10 million events took the command 13.2 s of CPU and the nodes 15.3, or 354,000 events a second for each core.
Compiling was 3.4 s of the command and 2.7 of the replica, and fresh pages 1.9 s of the replica.

| Change | Outcome |
| --- | --- |
| The command compiles only what is very hot, and does not replay the start-up cache's profiles | Kept: 14.5 s became 12.2 |
| It sends chunks of 512 KiB instead of 64, and does less for each cell | Kept: its main thread went from 8.1 s to 6.3-7.0, with the row above |
| Huge pages for the command | At first 4 s in the kernel, for a young generation that grew without need. Kept with one of 64 MiB: 0.4 to 1.1 s. |
| The builder keeps its working memory between segments, and prefetches records in a loop that only loads | Kept: its thread went from 8.8 s to 7.8-8.2 |
| A CSV handler that reuses equal cells, this time measured alone | Dropped again: 40% less garbage, and 538 ns a row either way |
| A young generation that fits the processor's cache | Dropped: 530 ns a row became 527 to 578 |
| Higher compile thresholds in the nodes | Saved about 2 s, and was not taken: queries need lower ones. Raising them for the builder's classes alone gained nothing. |

Six runs then gave 434,000 to 499,000, at load averages of 17 to 71. So the goal is still missed for this file, by up to 13%. The command is down to 7.5-8.8 s, but the nodes only to 12.5-15.0: about 4 s of that is
compiling in the three new JVMs, 1.6 s fresh pages, and no method is over 0.8 s. The command and the builder also still take turns, since the builder stops reading while it writes a segment. Overlapping them would shorten a load
and save almost no CPU, and was not built.

## Inside the store

`BulkWriter` turns a stream of any length into a folder of segments, with no store and no stamp. Each replica then *prepares* the folder while writes go on: it
verifies the checksums and looks every id up. *Adopting* it at a stamp rechecks only what was written in between, and links the files in.

A load may first *remove* rows of a source, by id or all of them. A removal is a kill with no row in its place, so the id is free again; writes are judged only by rows that have no settled kill.
Compaction pauses while a large removal is prepared. [Erasure](../docs/refreshing.md#erasure) rewrites every segment that has a dead row of an unloaded source, however few.

Loads are prepared in parallel, and each is compared with the others under way, so adopting it need not.

Files that each hold whole patients load best: their segments do not overlap, and are never rewritten for that. Any other order is merged in the background.
