# What a live write costs

## The problem

At full size, 5,000 writes a second cost about 19 cores before any query. That is 1,000 requests a second over 60 sites, or 19 ms of CPU a request.
The aim was 8 cores, with acknowledgments within 250 ms at p99.

## Where it goes

Six sites of three replicas and a ledger of three, on one machine with no added delay, at the full size's rate for each site (`bench --mode writes --writes-per-second 500`).
CPU by thread was read for 30 s, after 65 s of writes. Other work kept the 32 cores at a load average of 60 to 90, so only runs made side by side can be compared.

We expected one large cost, and found none. In a CPU-time profile of one site (3,006 samples of Java threads) HTTP had a fifth, taking appends 12%, and applying, writing the log and feeding followers 9% each.
The hottest method was `fsync`, at 6%. The compilers took a further quarter of the process. An idle replica used 9 to 14 ms a second, which is about 2 cores at full size.
A replica sees five requests a second, so its code stays unoptimized for a long time, and each step wakes a sleeping thread. That left one lever: fewer steps.

## What was changed

1. **No entry to record each commit.** Ratis follows every entry with one that says it is committed: a second sync on every replica, and a second exchange with each follower.
   - We first had the leader write that entry twice a second. Three tests failed, rightly: a group that is killed within half a second of a write could not say afterwards whose history it held.
   - Each replica now writes its last applied entry to a file that it never syncs (`CommitHint`). It counts only if the log has that entry, so a stale or torn one does no harm.
2. **The ledger's mark goes to one sibling**, which is a majority, and to the other only after 30 ms.
3. **Entries are 70 ms apart while callers overlap**, not 30, and the ledger's 20, not 10. New patients no longer cost a round trip, which paid for that.

| One run, side by side, ms of CPU a second | Sites | of which Ratis's threads | Ledger | of which Ratis's threads | Acknowledged p50, p99 |
| --- | --- | --- | --- | --- | --- |
| 420f50c | 2,660 | 837 | 633 | 335 | 49, 164 ms |
| With all three | 2,361 | 591 | 631 | 276 | 65, 182 ms |

The changes were not measured apart. Before them, in another pair of runs, this release cost what 420f50c did (2,558 against 2,521), so the sibling's sync had been no large cost.
The second row also has 77 ms of sites working out their totals, which 420f50c does not do.

**That is 9%, where 58% was wanted.** With no delay callers seldom overlap, so 40 ms round trips should favour the third change; that was not measured.

At full size, with four fifths of the data just loaded, 24 s of writes alone took 28 cores, or about 17 without compaction and the compilers. Acknowledgments took 157 ms at the median and 255 at p99.
That is past the promise for a small saving, so the sites' spacing went back to **50 ms**. That value has not been measured.

## What was not taken

- **No optimizing compiler:** two sites used 563 ms a second against 723, all of it the compiler's own time, which passes. Matching needs that compiler.
- **Wider spacing.** At 17 requests a second, Poisson arrivals give 11 entries at 70 ms and 8 at 120 ms, and the promise has no room for another 50 ms.
- **Letting a query tell a follower of the commit**, to save an exchange. Ratis's applying thread would notice only at its next poll, up to 100 ms later.

What remains is a fixed price for each request and entry. Two requests in three reach a follower and are passed on, so clients that prefer the leader would save a call.
Feeds that send 50 events a request, and not 5, should pay about a tenth.

## Counting wake-ups

A flat profile had told us nothing, so we counted how often each thread was put on a core (`experiments/cost-of-a-write`). Eight sites of three replicas share a virtual machine of 8 cores, 40 ms from the ledger and the client, with TLS.
They take 133 requests a second, which is the full size's rate for each site, so multiply by 7.5. Without its compilers the first row comes to 17 cores, which is what the full size had shown.

**A request woke the sites' threads 93 times, at about 180 µs each.** Ratis's pause monitor, which does almost nothing, costs 250 µs a wake-up. A replica sleeps between steps, so each step starts from cold caches,
and the price is set by the number of steps and hardly by what they do.

| Each row adds to the one before; one run each, in turn, for 40 s from about 70 s after the load | Sites' wake-ups a second | Sites, ms a second, without compilers | Ledger's wake-ups | Acknowledged p50, p99 |
| --- | --- | --- | --- | --- |
| 80d3ab3 | 12,374 | 2,252 | 4,721 | 122, 191 ms |
| Writes gather for 90 ms; the batcher, reports and the mark's sync run on platform threads | 7,129 | 1,611 | 2,338 | 182, 222 ms |
| A follower learns of the commit with the entry; no listing of the log's folder for each append | 6,290 | 1,273 | 1,739 | 182, 220 ms |
| The client sends writes to the leader | 5,476 | 1,296 | 1,781 | 184, 221 ms |
| Three chores run every 2 s and not twice a second, all on platform threads | 5,238 | 1,451 | 1,791 | 190, 240 ms |

The counts repeat within a few percent. CPU does not: the machine's speed varied by a fifth from run to run, so the last two rows show no gain in it. Changes within a row were not measured apart.

- **Gathering.** Spacing entries apart does little at a site with 5 to 10 requests a second, since most find the last entry long gone. Making the *first* write wait gives λ/(1 + λW) entries: about 325 a second at full size, where there were 650.
  The median pays 60 ms for it. A lone caller still does not wait, but a few clients that each write in a loop now get a request through about every 90 ms, and not 50.
- **Virtual threads** were a third of all wake-ups. A timed wait wakes the timer's thread to set it and to cancel it, and a carrier that wakes often wakes a second.
- **The early commit** (`EarlyCommit`) halves the exchanges with followers. The leader must sync before it sends, and Ratis has no hook for that, so the appender polls for up to 3 ms.
- **Plain code.** Compilers were a quarter of the CPU for many minutes. With no optimizing compiler at all, the other threads cost no more, since they wait for memory anyway. So a replica compiles Ratis, Jetty and our own plumbing early and plainly.
  Side by side that took 1,604 ms a second to 1,371 (with a file of compiler directives; the product uses an option with the same effect). Compiling it early *and* optimized failed: the compiler went from about 500 to 1,321.

**All together, side by side, about five minutes after the load:** the sites took 1,695 ms a second against 2,718, and the ledger 350 against 631. Of the sites' share, compilers were 506 and 671, and compaction about 155 in both.
The rest is 1,037 against 1,886, or **7.8 cores at full size against 14.1**. The ledger's and the gateways' come on top, and so do compilers and compaction while they last.
That pair ran into a lack of cores as it started, so its acknowledgments say little. Alone, on 046dd328, they took 184 ms at the median and 218 at p99, and about three minutes after the load the sites used 1,453 ms a second, or 1,052 without compilers.
**None of this has run at full size,** where we expect 9 cores once compilers and compaction are quiet, and about 12 before.

### The floor

With this protocol an entry needs 5 syncs (three logs, and the ledger's mark twice) and 8 messages at its site: about 17 wake-ups if each message woke one thread and each sync two. A request needs 2.
That is some 7,500 a second at full size, or 1.4 cores. We are at about 38,000. A quarter of those are timers that run when idle, the largest being Ratis's applying thread, which polls ten times a second.
Most of the rest is Ratis passing an entry between its six kinds of thread. Going much further means a log of our own on one thread a replica, or several replicas in one process.

## Restarts

With 99 million rows and 500,000 written events in the log, a killed replica served after 11.7 s, against 6.1 s when idle. Half of the samples of its start were look-ups of ids in each segment, before the locators were built.
Waiting for the locators would have slowed the idle start. So checkpoints, which are mostly hard links, now come after 4 MiB and not 32.

Afterwards replay no longer showed in the stacks of a start. Times were swamped by load averages of 60 to 190: from listening to leading took 8.5 s after the same writes (17 s at the worst load) and 9.6 to 10.4 s with few or none.
Two starts took 39 s, one of them with a long log of the old kind, and the other unexplained. A start now goes to verifying the checkpoint, opening its segments, and reading all of the kept log twice.

On a quiet machine the gap was still there: with 179 million rows, the first acknowledgment came 4.8 to 5.6 s after an idle start, and 11.3 to 14.6 s after a kill under writes. Replay had not gone at all.
Until the locators were built, each replayed event read a page of every segment, through the same locks as the one thread that was building them. That cost grows with the segments times the events, which fits the start of 39 s; its own record is lost.

A store now builds its locators on every core before the replay, each thread with a range of keys and of the table, and the checkpoint is verified on every core.
Replay then took 1.1 s of a start of 11.8, and the locators 4.5 s; in another start they took about 1.3. We suspect the virtual machine's fresh pages for that spread, and did not show it.

| First acknowledgment, s | Idle | After a kill under writes |
| --- | --- | --- |
| Before | 4.8, 5.4, 5.6 | 11.3, 13.5, 14.4, 14.6 |
| After | 7.1, 7.5, 11.2 | 10.3, 11.8, 14.6, 16.4 |

The ratio of the medians fell from 2.6 to 1.8, **but only because the idle start got slower**; at this size no gain is shown. The runs were an hour apart, and the later idle starts had some log left to replay.
We kept it because the replay no longer grows with the segments, and the largest site has five times as many. That was not measured. Locators kept on disk would remove the cost.

We first left the background task to start a second later, as before. On busy hosts it got there first with its one thread, the start waited for it, and a network took 120 s to serve where it had taken 45.
