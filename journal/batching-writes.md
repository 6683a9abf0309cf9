# How writes share log entries

## The problem

A write costs one entry in its site's log and one report to the ledger, and both cost the same for five
events as for five thousand. With one site taking 1,000 requests a second, the site made 356 entries a
second and the ledger 190, and the three ledger nodes alone used 2.1 cores: about 11 ms of CPU for each
ledger entry. A profile of a site follower showed no large cost of our own. The time was spread over
thread hand-offs and RPC, so the way to save it was to make fewer entries.

An acknowledgment may take 300 ms, and needs two or three round trips of 40 ms. That leaves about 100 ms
to trade.

## What was tried

1. **A batcher on each replica, with entries 8 ms apart.** It is the simplest, because any replica can
   propose. It gave the figures above.
2. **The same, 30 ms apart, and only while callers overlap.** The expectation was that a longer pause
   would be enough. It is not at the rate of a real site: 33 requests a second, spread over three
   batchers, hardly ever meet in one. Each request still had an entry to itself.
3. **One batcher for the site.** Followers pass small writes to the leader. It commits an entry, has the
   ledger cover it, and only then starts the next, at least 60 ms after the last unless eight requests
   or 4 KiB have gathered.

Three sites of three replicas and a ledger of three on one machine, with
`bench --writes-per-second 500` (100 requests a second), over the gRPC transport of the time:

| | entries a second at a site | at the ledger | cores, all replicas | acknowledged p50, p99 |
| --- | --- | --- | --- | --- |
| 2 | 28 to 37 | 61 | 5.6 | 105 ms, 310 ms |
| 3, at the same time | 11 | 33 | 4.4 | 132 ms, 5,302 ms |
| 3, again | 16 to 18 | 52 | 4.2 | 79 ms, 201 ms |

The machine's 32 cores had a load average of 150 to 170 from other work, so only the entry counts mean
much. The JVMs were a minute old, and a third of their CPU was the compiler. The stall of 5 s in the
second row was not explained: its logs were not kept, and it did not recur in the one further run.

## Why the third

It halves the entries or better. Where the ledger is far away it should also cost no time, since an
entry committed sooner could only have waited for the report in flight; that is reasoned, and was not
measured here.

Two cases must not pay for the pause. A lone client that writes in a loop would drop to 16 requests a
second, so the pause applies only after callers have overlapped. Clients with large requests or many
connections would be throttled, so a batch that is already worth its entry goes at once.

Writes above 16 KiB are proposed where they arrive. A follower that hears nothing from its leader for a
second proposes the write itself, which for large writes would double the work of a site that is slow
because it is overloaded.

## A second lane

At full size, with 40 ms to the ledger and to the client, acknowledgments took 147 ms at the median and 500 to 550 ms at p99. Two causes were stalls of the apply thread
([checkpoints](bulk-loads.md), [id lookups](id-index.md)). A third follows from the workload: about 4% of its writes bring a patient to a new site, so they decide the p99. Such a write
spent one round trip registering, up to another waiting for the report in flight, and a third on its own report.

Reports could not overlap, because each is a compare-and-set from the last one's answer. A report now also offers the points of those in flight as bases, which are in the same log, so
either order of arrival takes one call each. Writes that registered a patient have a batcher of their own. Overlapping all batches was rejected on paper: it would bring back nearly an entry for
each request, to speed up writes that are already within the target. The lane's gain was not measured apart from the other two changes.

## Overlapping after all

That rejection looked at the median. A write that waits for the entry before it also inherits each of that entry's delays, so the tail is drawn twice. We measured both, side by side: two sites of three replicas and
a ledger in one JVM each, 40 ms from site to ledger and none to the client, Poisson writes of five events for 60 s, 4% with a new patient. Other work kept the 32 cores at a load average of about 160,
so only the comparison means anything. One run.

| | acknowledged p50, p90, p99 (ms) | the same, with a new patient | entries a second, at 17 and 68 requests |
| --- | --- | --- | --- |
| Two lanes of one entry, 60 ms apart | 178, 317, 510 | 221, 344, 531 | 9, 13 |
| One lane of four entries, 30 ms apart | 134, 253, 374 | 212, 354, 492 | 15, 27 |

We took the second, at up to twice the entries. The round trip for registering stays: removing it needs sites to number their own patients, which changes the stored formats.

## Two traps

**A refused write could come back.** A proposal may be committed twice. If one copy meets a conflict and
the client gets 409, a delayed copy could succeed once the conflict is gone. Each write therefore has a
random nonce, and the state remembers the last 4,096 that it refused. This was found by reasoning, and
`SiteStateTest` holds it.

**A refusal could not be read.** Under overload, 16 of 40 large requests from a plain Python client ended
in a broken pipe rather than the 503, because the server answered before the client had sent its body. A
bad event early in a large request would have looked the same, and the retry rule would have had the
client send it for ever. The server now reads a refused body to its end.
