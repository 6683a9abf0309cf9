# One package knows Ratis

## The problem

`replication` was one package of about 60 classes, of which 22 imported Ratis and two reached into its private fields. A replica's state was three booleans and a member that might be null.

## What was done

- Five packages, each using only those after it: `membership`, `ratis`, `state`, `peers`, `files`. Most imports of Ratis outside the adapter were for a pair of numbers, which is now `EntryId`.
- We did not put an interface in front of the adapter. It would have one implementation, and the tests gain more from real Ratis than from a fake. `ArchitectureTest` holds the wall instead.
- The booleans became `Phase`. Writing its legal moves down showed one that nobody had meant: a member that was distrusted during a survey began to copy a checkpoint before it had given up its id in the usual way.
- Each workaround has a test that shows its fault on Ratis itself, and so fails once a release mends it. We first held that six of them needed a race or a full disk, and gave those only a check of the version.
  One member with scripted peers (`BareRatis`) shows them in a few seconds. The deadlock in `close` needs no luck, since the lock is fair and the test can queue both threads on it.
  The weakest is the vote file's: it tests the stream that Ratis writes through, and would miss a fix in its caller.

## Reflection

The thread that deadlocks Ratis's `close` is now found by its name, and a test fails if that changes.

The other use wrote Ratis's longest election timeout, which also ends each round of votes, so that slow links could elect. With a round trip of a second, half of all rounds end before their answers come.
These were weighed on paper:

| Instead | Why not |
| --- | --- |
| A fixed timeout of up to 3 s | Every ordinary failover would take about 0.6 s longer. |
| That, and a short timer of our own that calls `startLeaderElection` | Ratis refuses the call once a term has passed without an entry, so every second try would be slow. |
| Start Ratis again with the longer timeout | A start restores the checkpoint, so all replicas of a slow site would stop answering queries at once. |
| Keep late answers for the next round | It works for pre-votes only; a real vote is for one term. |

The last was half of the answer. Ratis repeats pre-votes in the same term, so `Votes` holds a slow grant back while it fetches the real vote for the next term. Ratis then gets both at once.
That is safe because a vote is a fact about one term and one last entry, and is used for no other. Fast links never take this path.

From killing the leader of three to the next one, 100 times each, with 500 ms added to every message. The first row is [the earlier measurement](ratis-over-our-own-transport.md), not a run beside the second.

| | median | 90th percentile | slowest |
| --- | --- | --- | --- |
| A longer timeout | 5.2 s | 7.4 s | 12.1 s |
| Votes fetched ahead | 4.0 s | 4.9 s | 7.1 s |

We had overlooked a second use of the timeout. At a round trip of 1.3 s each winner stepped down after 1.2 s, before any follower could have answered. A new appender now counts as heard for that long.

## Ways to the leader

Two loops that repeated a write, one of which compared an English sentence, are now one switch over the verdict.

A small write went to the leader's batcher, and after a silent second through its own replica's proposal, which was what got it past a paused leader. That also doubled the work of a site that was only slow.
Now it goes only to the batcher, through the loop that proposals use (`Proposer.callLeader`), which leaves a leader as soon as it is replaced. A write of over 16 KiB is only ever a proposal.

We did not merge those two by batching inside `replication`. Each request would then ask for the ledger's cover by itself, which costs it a wake-up, and on a follower a second call.
