# A last look at the query path of 0.4.0

## Did the code get slower?

At full size the mix's p99 was [3.3 s on `80fedbfb` and 4.7 on `633ca0b1`](behind-wide-queries.md), in one run each on different machines. So the two took turns on one machine of 32 cores, the later as `73ca26f4`.
Four sites and two gateways held 150,000 patients. Each node had six compiler threads and 28 s of warm-up, and then came 450 queries of the mix in 18 s, beside 330 written events a second. Each run checked 10 answers.

| ms | `80fedbfb` | `73ca26f4` |
| --- | --- | --- |
| CPU a query | 193, 207, 185 | 219, 201, 190 |
| The mix's p99 | 199, 215, 200 | 273, 221, 182 |
| Everyday p50 | 34, 39, 33 | 46, 36, 33 |
| Everyday p99 | 90, 112, 87 | 158, 115, 107 |
| A wide query's summaries, kB | 1,536 | 1,543 |
| A write's p50 | 32, 36, 33 | 45, 43, 40 |
| Its p99 | 130, 132, 127 | 126, 114, 113 |

**No loss of that size shows in queries.** The medians are 4% worse in CPU, 10% in the p99 and 28% in the everyday p99, and all three ranges overlap. The host took cores from every run.
Between the commits no kernel, planner or reader changed. A light query may have 8 parts in place of 4 on two gateways, but on six it has 6 at most in both. The guess at a page's cost changed, which orders queries under load. A machine this idle cannot show that, so it stays a suspect for the tail, though hardly for a fifth more CPU.
The slower median of writes is real. An entry of the log became worth 150 ms of waiting in place of 90, for which [the model](how-long-writes-gather.md) gives 18 ms more at the median and 15% fewer entries. We did not time that change alone.

## Wide queries are still flat

`experiments/query-path/Forms.java`, with 450,000 patients, on every heavy and adversarial shape as a count and as the page's request. Sites have 61% of the CPU, and the merge 38%.

| Share of all | |
| --- | --- |
| Reading keys, of which fetching their times is 7% | 19% |
| Decoding at the gateway | 13% |
| Making and coding steps at the sites | 10% |
| Searching chains, at both ends | 8% |
| Merging the sites and splitting by channel | 7% |

[The floor](a-wide-querys-floor.md) stands, and the largest loops are already without branches. The dearest page, `steps-60`, takes 63 core-seconds at the sites and 79 at the gateways, scaled to full size, and sends 990 MB.
On 186 and 48 cores that is 0.3 s and **1.6 s**, beside 0.6 s of six links and 0.16 of round trips. `mixed-scales` sends 1.9 GB, which is 1.1 s of the links. So the gateways, with a fifth of the cores, have over half of a giant's work. A p99 of 1 s needs more of them, or other summaries. No faster loop gives it.

We suspected the nodes' JVM options. Eight shapes ran side by side under each, as pages, and these are core-seconds, the least of five.

| Options | |
| --- | --- |
| G1, as a gateway has | 34.6 |
| The parallel collector | 33.7 |
| G1 with less inlining, as a replica has | 35.6 |
| That, with no safepoints in counted loops | 35.6 |
| That, with no unrolling and no removal of range checks | 36.8 |
| A replica's, with no unrolling and no vectors | 36.9 |

None was worth taking.

## What only live writes show

That harness has no tail of live writes. A profile of real nodes under writes, with three sites at the full size's rate for each, had a fifth of the calls' own threads walking tails. That work comes before a round's slices can start.

- Every query asks each site for its latest event, and a tail always has it. All its rows were walked, code by code. Each row now points to the latest so far, which is nearly always live. If it is not, the rows after it are passed by number.
- A selector's rows in the tail were sorted by comparing objects. Patients are now sorted as numbers.
- Not of the tail: `Summarizer.decide` ran a stream for each patient. It was about 0.5% of wide queries and 1% of everyday ones, and was not timed apart.

| `experiments/query-path/TailCosts.java`, about 9,000 rows, in turns on an idle machine; µs | Before | After |
| --- | --- | --- |
| The latest event | 269, 246, 258 | 2.8, 3.4, 3.1 |
| A selector of a tenth of the rows | 225, 215, 219 | 146, 153, 152 |
| One of all rows | 2,388, 2,322, 2,331 | 1,346, 1,422, 1,410 |

The answers' hashes were equal. The two had 5% of that profile's samples in our code. Their cost does not grow with a site, so at full size we expect 1 or 2%.
