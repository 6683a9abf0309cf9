# A recorded burst

## The problem

Of 400 queries at once, 163 were refused at full size, 87 of them everyday ones. The refusals came after 3 to 9 s. [The simulation](giants-and-early-refusals.md) had never shown why most cores stay idle meanwhile.
So `experiments/full-size/timeline.py` now records each machine's cores, and each gateway's places and queue, twice a second. The record is of 62237b90, with the mix of forms and 5,000 writes a second.

| Seen | Cause |
| --- | --- |
| Three machines that hold the same sites used 5.3 of their 6 cores throughout. The other 27 used about 3.3. | Those three also spent half as much again on receiving calls, and twice as much on compiling, so we blame hedges. A twentieth of all calls may be repeated, and all of those go to whichever sites are last. |
| The places of all gateways went 216, 59, 257, 117, 239 within 7 s. | Each of a merge's nine or so batches could lower the limit, and so could heavy rounds, which wait by design. |
| 139 of the 400 were heavy, though 81 were wide. | The page's request is guessed at up to 2.5 counts, which took half of the everyday ones past the fixed 4 core-seconds. They then queued with the wide ones. |
| In the steady mix, queries of 12 parts took 2.4 core-seconds at the sites. Those of 6, with about the same bytes and merge, took 1.3. | A call costs about a millisecond before it reads anything. |

## The changes

- **Hedges have a budget at each node too.** In the simulation, a site that was slow on all replicas got every call three times. A hedge that wins costs nothing.
- **A round moves the limit once,** by the longer of its own wait and its merge's. Light queries have a limit that heavy rounds do not move.
- **Heavy means 220 ns for each patient at a site,** which is 9 core-seconds at full size, and never less than 4. The gateway scales the cost in a `Priority` down, so no message changed. A fixed threshold would have made 83% of everyday counts heavy at 200 million patients.
- **A light query gets at most about eight parts,** or one for each gateway. Any query gets fewer while others wait.
- **`Capacity` learns how fast a backlog is worked off,** from the core time that replies report while anything waits. Every wide query makes such a moment, so it is known before a burst. Half a second into a queue, a heavy query that would end after seven tenths of its time is refused. Later it is refused only if it would take twice the time that it has left.

## In the simulation

The network is warmed by ordinary traffic first. *Measured* costs are 0.8 to 6 core-seconds for everyday queries and 9 to 100 for wide ones. Figures are means of 8 seeds before, and of 4 after.

| Setting | Before | After |
| --- | --- | --- |
| 400 at once, measured costs: wide refused; of those, after more than 1 s | 37; 36 | 42; 0.5 |
| Queries that started and ran out of time | 4.9 | 0.25 |
| Everyday refused; their p99 | 0.75; 6.3 s | 1.25; 6.4 s |
| 400 at once that nearly fit the links: wide refused; after more than 1 s | 12; 12 | **28**; 0.75 |
| 70,000 an hour, measured costs: everyday p99; wide p99 (8 seeds each) | 588; 4,510 ms | 513; 4,680 |
| 20,000 an hour, usual costs: everyday p99 (24 seeds each) | 324 ms | 335 |

**Prompt refusals are bought with more refusals,** since a guess is off by a factor of two either way. With two gateways and 100 queries at once, summed over 24 seeds:

| Kept if it would end within this share of its time | Wide refused, of 493 | After more than 1 s |
| --- | --- | --- |
| Any | 216 | 216 |
| 0.9 | 212 | 84 |
| 0.75 | 220 | 49 |
| 0.6 | 249 | 17 |

We took 0.7. Real clients also take a refused query to the other gateways, and the page and `--wait` queue it.

## On one machine

12 sites of one replica with 200,000 patients, on 32 idle cores, with counts and the page's request. The commits took turns, and three answers of each step were checked. Hardly any query is heavy there, so this shows the parts and the limit.

| | d86f82de | 658fdd3e |
| --- | --- | --- |
| 800 at once: answers a second | 106, 123, 100 | 151, 144, 131 |
| Everyday p99, s | 5.6, 4.1, 5.4 | 3.2, 3.6, 4.1 |
| 250,000 an hour: everyday p99, ms | 184, 161, 198 | 190, 207, 238 |
| One at a time: p99, ms | 153, 144, 136 | 188, 219, 223 |

## What we got wrong

- **Light queries first got only four parts on two gateways.** We blame that for the last two rows. On an idle network of that size they now get what they had. That has not been timed again.
- **A limit of their own let light queries starve a heavy one.** Its waits had been what made room for it. They do so again once light queries queue that rank after it.
- **We first trusted a capacity from the first half second,** times three. That refused four queries of a burst that fitted. A gateway now refuses nothing early until it has seen 3 s of backlog.
- **We expected fewer parts to help the simulated burst.** It changed nothing (144 refused against 143), but a call costs a third as much there as in the record.
- **An overload seemed over whenever the queue emptied.** A heavy query that came just then was overtaken by light ones for 4.6 s. For heavy queries it now lasts 4 s after its last refusal.

## Not built

- **Capacity from the machines' cores.** It needs a new field, and knows nothing of links, writes or stolen time.
- **A threshold for each form.** In the record, a wide count and an everyday page with the same guess cost about the same. The single threshold makes the cheapest wide queries light, which cost the simulated everyday p99 16 to 50 ms.
