# Answers that are due

What was run after nodes began to [warm up](bugs/cold-node-serves.md). All of it was on one machine of 32 cores that other work shared, and *load* is that machine's.

## The fault checker

Each seed had [its old options](checking-the-second-release.md#every-run), and was pinned to 8 cores that others could use too. None of these runs gave a wrong cohort or lost a write.

| Seed | Code | Load: median, most | Faults | Outcome |
| --- | --- | --- | --- | --- |
| 181, with CI's options, not pinned | The warm-up | 32, 39 | 9 | Passed |
| 1150 | About 09aa5014 | 34, 80 | 24 | Passed |
| 1152 | The same | 24, 42 | 41 | **8 refusals**, at 0.7 threads a core |
| 1101 | The same | 31, 49 | 37 | **16 refusals**, at 1.2 |
| 1152 | About b9363ab8 | 68, 96 | 41 | **6 refusals**, at 2.2 |
| 1101 | The same | 147, 239 | 37 | **6 refusals**, at 4.6 |

Every refusal came as one site returned from a kill while another lacked the newest version. Each had an answer in hand that lacked a site which was back, and [so could not be given](bugs/working-site-named-missing.md).
The first two failures had [a defect behind them](bugs/turn-kept-for-another-site.md), and each seed ran once more after its fix. In those runs the refused queries had 4 s. Most had begun a fuller run that nothing stalled, and it did not end in time; the others never got a turn.
In 1152 both sites were back, and the first of some 35 waiting queries at a gateway ended 1.4 s later. We put that down to the lack of cores, which was wrong.

The next runs had 8 cores from which other work was kept, though not its use of the disk. Each ran once on its commit. Seeds from 1200 are new, with TLS and [the options of those from 900](checking-the-new-engine.md#the-second-batch). From 6792c3ca the judge demands every certain member, and from 6dd51a16 it excuses a restarted node for 1 s.

| Seed | Commit | Faults | Outcome |
| --- | --- | --- | --- |
| 1152 | b5288278 | 41 | **13 refusals**: [turns ignored deadlines](bugs/turns-ignore-deadlines.md) |
| 1101 | b5288278 | 37 | **1 refusal**, likewise |
| 1152 | 6792c3ca | 41 | **1 refusal**, under the fix's first form |
| 1101 | 6dd51a16 | 37 | Passed, under that form too |
| 1150 | 91edf03f | 24 | Passed |
| 1152 | 8362b764 | 41 | No refusal, but **one answer [called common codes unmatched](bugs/gateway-without-totals.md)**. Its cores were shared |
| 1203 | e5c18803 | 29 | Passed |
| 1204 | 572639cd | 19 | Passed |
| 1200 | ce40a089 | 26 | **13 [wrong cohorts](bugs/exit-at-another-site-ignored.md)** and 2 wrong `reachableCount`s, all of one query |
| 1201 | adcd7a8b | 26 | Passed |
| 1152 | eeee7e60 | 41 | **1 refusal** for [lack of cores](bugs/turns-ignore-deadlines.md), **false `unmatchedCodes`** again, and **a load [refused for its name](bugs/random-name-taken-for-shard.md)** |
| 1200 | eeee7e60 | 26 | Passed |
| 1202 | 540d2978 | 38 | Passed |
| 1205 | 3a518a67 | 23 | Passed |
| 1206 | 8efe8fcd | 25 | **1 reply 1.2 s late**: [its parse had no deadline](bugs/parse-outlasts-deadline.md) |
| 1207 | 109330a4 | 38 | **1 late reply**, likewise, and **1 refusal** of a `counts` query that was [run again for its totals](bugs/gateway-without-totals.md) |
| 1152 | 6d0fb7ec | 41 | Passed. Its refusal had no fix, and did not come again |
| 1208 | 6b26010c | 32 | Passed |
| 1209 | 41d26950 | 18 | Passed |
| 1210 | 37e63337 | 23 | Passed |
| 1211 | 6ec78ee0 | 22 | **2 refusals** of `counts` queries, by their logs in such a second run |
| 1212 | 5384804c | 40 | Passed |
| 1213 | f38ed83e | 29 | Passed |
| 1214 | 6525b36f | 22 | Passed |
| 1206 | 6626af55 | 27 | Passed |
| 1207 | 6626af55 | 38 | Passed |
| 1211 | e4de3e25 | 23 | Passed |
| 1215 | edd68465 | 23 | Passed |
| 1216 | 34e46e21 | 25 | Passed |
| 1217 | 8e0b5a79 | 43 | Passed |
| 1218 | f7195417 | 29 | Passed |
| 1219 | c350ad1a | 21 | Passed |

From eeee7e60 on, the machine's other 24 cores were mostly overloaded.

Under the checker a warm-up took 1.5 to 11.3 s, with a median of 5.3 s in the first three seeds and 7.8 s in the second run of 1152. The judge excuses a node until 5 s after it serves, so its excuses are that much longer.

## The brief's rate, on a small network

Three sites of three replicas, a ledger node, two gateways and 100,000 synthetic patients, with every link through a proxy. Each row is one run of `bench`, and no answer was checked. Full size was not run again.

| Setting | Load | Refused | Median, slowest |
| --- | --- | --- | --- |
| Just restarted; 2,000 an hour with attrition, and 5,000 writes a second | 51 | 0 of 34 | 0.13 s, 1.5 s |
| Only wide queries, 2,000 an hour with attrition; the largest site 540 ms away, at 4 MB a second a connection | 35 | 0 of 67 | 1.7 s, 3.2 s |
| 400 at once, after 10 s of queries | 110 | 0 of 400 | 2.7 s, 6.9 s |

The largest summaries were 8 MB, so one connection's speed refused nothing here, and replies are still not spread over more connections. At full size they are some 300 times larger. The kernel could not delay packets, so TCP's own windows and slow start were not tested.

## Not run again

Hundreds of cold sites under ten times the brief's rate; surges and fault runs on two cores; fresh nodes at 12,500 writes a second; the restart of a full-size site; and pauses of writes over far links.
