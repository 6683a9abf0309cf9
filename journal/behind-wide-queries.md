# Why everyday queries wait behind wide ones

## The question

At full size the everyday p99 is twice its limit, and doubles again at 40,000 queries an hour. **Which shared thing do the slowest everyday queries wait for: cores, a connection, the window of replies, or a collector?** And is the tail under a fault the fault itself, or the cold node that returns?

One machine cannot say. We gave one a site machine's share of the data, 600,000 patients on 6 cores. Only 1 of 245 queries was heavy there, no reply was large enough to be offered, and there was no round trip. Those depend on the whole network's bytes, which need the memory of the full layout.

A second run asks: **which of its limits does release 0.4.0 meet at full size,** in the mix, in a burst, at twice the rate, under faults and with far sites?

## The first run

It was of 62a66ac7, with gateways recorded. **Its nodes were nearly cold:** the main warm-up was queued too early and never ran, and the sites' compilers still took 11 cores. These are means of light everyday queries at 20,000 an hour, along the last call of each round.

| ms | Beside no heavy query (18) | One (99) | Two or more (233) |
| --- | --- | --- | --- |
| The whole | 238 | 288 | 397 |
| Waiting for a site's cores, pauses included | 27 | 36 | 79 |
| Waiting for the gateway's cores | 10 | 20 | 36 |
| Calls that began late | 5 | 8 | 23 |
| The wire | 125 | 120 | 139 |
| Waiting for the window | 1 | 1 | 2 |

**So it is the cores, and not the window or a connection.** At 40,000 an hour, the wait at sites was 161 ms, and 12 of 30 machines ended five sixths of the light rounds. We had suspected that heavy threads hold up the collector. Stopping a replica took 0.1 ms at the median and 54 at the p99, and the whole pause 21 and 139. That is a lesser cause.

**A burst is bound by the gateways,** which used 36 to 44 of their 48 cores. An everyday query takes about 0.75 core-seconds of merging and 21 MB. So 320 need 5 s of those cores before any TLS or tunnel, and about 6 s at the best rate that their links showed. No order of queries gives a p99 of 4 s.

**The guess counted a breakdown twice.** No page's request was guessed below 1,258 ms, scaled, and counts began at 16. The births and sexes that are read only of members were added to the events of all who are read. So pages queued behind counts, and were 81 of the 84 everyday refusals in the burst. That is mended, and refusals now fall on all forms. It should also explain most of the error [at 300 sites](a-national-network.md), which did not run again. No gain in speed is shown.

## In the simulation

`usualTraffic` wants an everyday p99 under 300 ms. These are means of 25 seeds.

| | p50, p99 | Seeds that pass |
| --- | --- | --- |
| As it is | 165, 312 | 8 |
| Without wide queries | 153, 292 | 17 |
| Without replicas' pauses | 127, 266 | 22 |
| Light replies twice as large unasked | 166, 318 | 5 |
| Heavy ones a quarter as large | 165, 317 | 7 |
| A window of 5.4 MB | 167, 317 | 7 |
| Light queries give way on cores for a twentieth as long | 165, 323 | 6 |

So the system does miss that limit, more by pauses than by wide queries. The test is unchanged. We expected the last row to win, since real calls of 12 ms had waited 930 behind cheaper ones. It is `experiments/full-size/brief-giving-way.patch`.

## The release

`git show 47cc69f4:docs/benchmarks.md` has the run of 633ca0b1. It misses every limit on latency. None of 45 checked answers was wrong.

| | 80fedbfb | 633ca0b1 |
| --- | --- | --- |
| The mix's p99; kept back | 3,335; 4,676 | 4,735; 7,507 |
| Everyday p50, p99 | 239, 1,078 | 308, 1,495 |
| Core-seconds a query | 11.8 | 14.3 |
| 400 at once: everyday, wide refused | 41, 73 | 74, 74 |
| Writes alone: cores; acknowledgment p50 | 12.1; 109 | 12.0; 142 |

**We cannot say whether the code or the machines got slower.** The hosts took 16 cores during the mix, and about 30 during the burst. The commits did not take turns.

- The 14 slowest everyday queries of both mixes were all lists and exports. Counts and pages alone had a p99 of 860 ms, and 1,134 if kept back.
- In the burst, wide queries were refused after 1.4 s at the median, and everyday ones after 8. With `--wait`, the last answer came after 63 s.
- No rate that ran held the everyday p99 under 1 s, so the faults ran at 20,000 an hour. A further machine of replicas was lost, unplanned, in the step where replicas fail. It was still missing for the far sites.
- Five generators' machines loaded their sites in 307 to 446 s. The sixth was still loading after ten minutes, when the warm-up began.
