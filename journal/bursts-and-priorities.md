# Bursts, and light queries beside heavy ones

## The problem

At full size an everyday query costs the gateways 1 to 2.5 core-seconds and a heavy one 5 to 100. In a burst of 400, the everyday ones alone need about all that 64 cores
can do in 9 s. So the heavy ones must get almost nothing, and little may be spent on queries that then time out. Reading the queues with that in mind found six faults.

| Queue | As it was | Now |
| --- | --- | --- |
| Places | 64 light and 12 heavy started at once, so a whole burst did. | A few are sure of a place. More start only while cores are idle, and heavy ones wait while light ones do. |
| Class | From the text alone, with `UNDER` counted as one code. | From the expanded text, and then from the first round's count of patients and instants. |
| Rank | Start plus ten times the core time had. When all start together that is even slicing, and all are late together. | From the time of admission, plus half of the estimated cost. The estimate travels with every call. |
| Cores | A light slice waited for heavy ones to end. Merges ran on virtual threads, and held the carriers that HTTP needs. | Light slices get threads beside heavy ones. Merges have platform threads. |
| Memory | Heavy queries could fill the budget, and half of it stopped light ones from starting. | Large accounts leave a quarter to the small. |
| Connections | A light reply waited behind a heavy one's megabytes. | Heavy queries have a second connection. |

## Options that were not built

- **Interleaving long messages on one connection.** A heavy reply from one replica is about 3 MB, which fits in the sender's socket buffer, where nothing can overtake it.
- **Preempting a slice** where it checks for cancellation. It may hold a cache's lock that the light slice needs. Extra threads cannot deadlock.
- **A fixed small number of places.** A stalled site would fill them with queries that use nothing.

## Measured

`experiments/fixed-cost/run burst`: 12 sites with 100 million events, all 17 nodes on 4 cores of a quiet machine. Three starts, each with two bursts of 400 that held 320 or 321 everyday queries.

| | Everyday queries missed, first burst | Second burst | Heavy ones missed of 61, second burst |
| --- | --- | --- | --- |
| Before (`15fc2a4`) | 8, 110, 20 | 8, 7, 6 | 21, 22, 14 |
| After (`ae19abb`) | 0, 124, 0 | 0, 0, 0 | 0, 0, 0 |

That proves less than it seems to. The merge became cheaper between those commits, and the 124 was not explained. And the times were up to 27 s, under a limit of 9.

## What we got wrong

**The longest waits were the client's.** It sent a refused query to every other gateway, each time with a fresh limit, so the table counts second and third attempts as answers.
With 8 gateways a refusal would have taken over a minute, and multiplied the load meanwhile. Attempts after a refusal now share the one limit.
With that, on 6 cores of a busy machine, each query of two bursts was answered or refused within 9.1 s.

**Four sure places were too few, and a wide text is not always heavy.** In a fault run on two starved cores, queries waited 1 to 2.7 s before they started, and one with a 4 s limit ran out of time.
There are now at least 8, and a text that looks heavy is expected to cost what such texts lately have.

**A query held its place while it gave a cut-off site 0.7 s to come back.** With few places that made a standing queue of a second, and fault seed 722 had 16 incomplete answers
later than 2 s. The site is now pinged when the query arrives, and time in the queue counts towards the 0.7 s.

**Heavy is an absolute cost, and a small network has none.** In those two bursts 70 of 120 queries of the heavy shapes were answered, while 188 of 641 everyday ones were refused:
all shared one queue, in order of arrival. Now the cheapest-looking query of a lane starts first. The same two bursts then had all 641 answered, within 6.9 s,
but the machine's load had fallen from 50 to under 31 in between, so the gain is not all this change's.
