# The count before its tables

## The problem

The page asks for attrition and a breakdown, and showed nothing until it had both. Over the benchmark's shapes that costs [1.5 to 2 times the count](the-pages-request.md). But a count can settle a patient by one match, and a breakdown cannot, so some queries differ a hundredfold.

## Options

| Option | Outcome |
| --- | --- |
| Always the count, and then the whole on its snapshot | Every query costs half as much again, at peak traffic too. Its tables come later. Not built. |
| One reply that sends the count early | The status must be chosen before the answer is known to be complete. The whole request also has no count before its last round. Not built. |
| A second, ordinary query once the first is late | It gets another snapshot, so the count could change on the screen. A `counts` token pays twice. Not built. |
| **A second request that names the first, once that is late** | Chosen. |

The gateway remembers a run's snapshot and what was paid, under a hash of its id, token and question. It gives one bare count for that. Noise depends only on the members and the query's meaning, so both answers have the same.
The count is a second run, with its own line in the audit trail. So a `counts` token sees one more running time for each paid query.
If the whole request is then refused as overloaded, it is not refunded, or counts would be free. It is marked as unfinished instead, which makes asking again on that snapshot free.

The page waits 500 ms. While any query waits for a place the gateway says 404, and asks no site. So a peak gets no extra work, and its users wait as they did.

## Times

These are seconds on a busy machine, three runs each. Two sites had 15 million events of OMOP, and all nodes shared eight cores with other work.
Of 66 definitions from OHDSI's library none took 500 ms when warm, so none would be asked twice. We had to write slower queries.

| Query | Whole, alone | Count, alone | The count arrives | The whole then arrives |
| --- | --- | --- | --- | --- |
| Periods of every event | 2.0 to 2.4 | 0.02 to 0.05 | 1.0 to 1.2 | 2.2 to 2.7 |
| Periods under ten counting rules | 2.4 to 3.2 | 0.4 to 0.5 | 2.1 to 3.1 | 2.4 to 3.3 |
| A chain of 60 steps | 0.6 to 0.8 | 0.3 | After the whole | 0.7 to 1.1 |
| A chain of 30 negations | 0.5 | 0.4 | After the whole | 0.5 to 0.6 |

Every early count equalled its whole answer's.

We expected the count at 0.5 s plus its own time. It came much later, because its own run had all the cores. A later query ranks behind an earlier one unless its estimated cost is much lower.
The page therefore gives the count a time limit under 8 s, which moves it ahead. Without that, the first two rows' counts arrived at 0.9 to 1.5 s and 2.6 to 3.7 s, so the gain is within this machine's noise. We guess that the rest is waiting for tasks that have already begun.

So it halves the wait where the tables are nearly all of the cost. It gains nothing on a chain that takes under a second, and there the page cancels it. A count that takes over 7 s never comes early. Nothing was measured at full size.
