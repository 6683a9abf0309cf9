# Figures of the first release

These stood in the manual of release 0.1. Its engine, its 48 shapes of query and its targets have all been replaced, so they cannot be compared with [the current figures](../docs/benchmarks.md).

## Figures at full size

60 sites of 3 replicas, 18 million patients and 9.05 billion events, with TLS, on 238 AMD EPYC virtual cores with 4 GiB each: 28 machines of 6 cores for the sites, with a site's replicas on different ones,
8 of 8 cores for the gateways, and 3 of 2 for the ledger. Each gateway had `heap: 20g`, and each replica 700 MiB plus 35 GiB times its site's part of the events.
The round trip between the sites and the rest was 40 ms, and the client's machine stood beside the gateways.
The machines talked through tunnels that use their cores, and their speed varied by up to a factor of 2.7. All figures are of commit 3509eb4, and each setting ran once unless it says otherwise.

```sh
halvern generate --dir D --patients 18000000 --host HOST --loads-per-site 6 --threads 6   # on every host; 7 minutes, without the round trip
halvern bench --dir D --patients 18000000 --seconds 900 --warm-up 120 --checks-per-shape 1 --query-seed 201
```

### With no fault

15 minutes of the whole mix at 20,000 queries an hour, under 5,027 written events a second. Every node had restarted just before the two minutes of warm-up, and these queries had not been used in tuning.
All 5,000 answers were complete. One of each of the 48 shapes was checked on 100,000 random patients and all 450 chronic ones, and none was wrong.

| | Count | p50 ms | p99 ms | Slowest ms | Target for p99 | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| Everyday | 4,000 | 314 | **823** | 1,571 | 1,000 | met |
| Heavy | 751 | 741 | 3,470 | 3,991 | 5,000 | met |
| Adversarial | 249 | 597 | 3,396 | 3,708 | 5,000 | met |
| Acknowledgments | 910,912 | 113 | 203 | 777 | 300 | met |

Everyday summaries were 3.1 bytes a candidate, against a limit of 16. The nodes used 68 cores on average, which is 9.6 core-seconds a query net of the writes.
The slowest shapes are `dense-negation` (median 3.0 s, 1.7 GB of summaries), `dense-chain`, `three-systems` and `steps-60`. [The journal](merge-at-full-size.md) has the profiles and what was tried.

### With faults, and in a burst

The same traffic, in shorter runs. In the first two settings, one answer of each shape was checked on 5,000 random patients and all the chronic ones, and none was wrong.
**The answers of the other two were not checked**; the [fault tests](../docs/promises.md) check such answers, on small data.

| Setting | Target | Measured | Verdict |
| --- | --- | --- | --- |
| One replica always [dead, paused or slow](../experiments/under-faults), 5 of 14 times a leader, beside a bulk load of 206,000 events/s, 240 s | Everyday p99 2 s; no class over 10 s; 99.9% complete | p99 875 ms; heavy 3,618; adversarial 3,551; acknowledgments 236. All 1,334 were complete. | met |
| The fifth largest site killed, 120 s | Everyday incomplete answers p99 2 s | p50 607 ms, p99 1,369. Heavy ones took up to 8.7 s, and 1 of 100 was refused at the deadline. | met |
| 400 queries at once, twice | Each answered or refused in 10 s; 95% of everyday ones answered | The last after 9.1 s. 319 of 320 and 318 of 319 everyday ones were answered, and 31 of 80 and 38 of 81 others. | met |
| All that the largest site's machines send delayed by 500 ms, 75 s | Complete within 10 s | All 335 everyday queries, with p50 3.1 s and p99 7.3 s. 17 of the 82 others were refused at the 9 s deadline. | **missed** for the widest queries |

The widest queries need up to 7 MB from each connection to the delayed site, and bare TCP took 2.2 to 2.7 s for that much over that link. Give them a longer `timeoutMs` there.
The delay also held between that site's replicas, and its writes could not keep up: they were refused, and 9% of the network's stayed unacknowledged.

## What summaries reveal

At 300 million events, sites sent 6% of the instants that one lossless round would for everyday queries, 3% for heavy ones, and 26% for adversarial ones
(`experiments/summary-rounds` with 150 queries, commit 3509eb4).

## Figures on one machine

Figures are from commit **`3509eb4`** unless they name another. They were taken on virtual machines with 32 AMD EPYC cores and 128 GB, on Temurin 25, with [synthetic data](../bench/README.md).
Those ran nothing else, except the **shared machine**: there the load average was 55 to 140, so CPU time says more than wall time.
Unless a section says otherwise there were 60 sites of **one replica**, 3 ledger nodes and 2 gateways, and it was measured once. Several figures in a cell are several runs, in order.
`run` is `experiments/one-machine/run`. [Benchmarks](../docs/benchmarks.md) defines the figures.

| Target | Verdict | Figures |
| --- | --- | --- |
| p99 5 times lower than DuckDB's | **missed** for everyday queries, met for the mix | [Against DuckDB](#against-duckdb) |
| Median 2 times lower | met for both, narrowly | |
| CPU 10 times lower | **missed** for both | |
| 10 times the data, at most 10 times the CPU | met | [Growth](#growth) |
| 20 bytes an event on disk | met | |
| A million members in 2 s | met | |
| 300 sites on one machine | met, on `6ad1a10` | |
| 16 summary bytes a candidate, everyday | met | [Against the baseline](#against-the-baseline) |
| 50,000 live writes/s | met for 15 s on `a13abb0`, with little to spare just after a start; **one run on `3509eb4` did not finish** | [Writes, TLS and starting](#writes-tls-and-starting) |
| TLS within 15% | met, on `7919a02` | |
| Attrition and index dates at most 3 times the count | met; barely, for a wide cohort's dates | [Forms of query](#forms-of-query) |
| `load` at 500,000 events/s a core | **missed** for a file of 10 million events, met for 40 million | [Loading](#loading) |

Not measured here: the bytes an event that queries read (see [storage](../core/storage/README.md)), and any of these loads with three replicas.

## Against DuckDB

```sh
run create big 60 1 1800000     # 904,591,900 events, loaded in 92 s
run duckdb big --queries 300 --timeout 6 --memory-gib 72 --spill-gib 20 --warm-up 120
```

Each cell is DuckDB 2.0.0 / Halvern, and their ratio. A bold ratio misses its target. All 298 counts were equal.

| Class | Queries | p50 ms | p99 ms | CPU ms a query |
| --- | --- | --- | --- | --- |
| everyday | 240 | 80.5 / 36.0, 2.2 | 446 / 139, **3.2** | 1,269 / 340, **3.7** |
| heavy | 44 | 641 / 120, 5.4 | 5,997 / 629, 9.5 | 32,698 / 3,287, 9.9 |
| adversarial | 14 | 238 / 121, 2.0 | 3,677 / 676, 5.4 | 11,840 / 3,982, 3.0 |
| all | 298 | 92.8 / 42.5, 2.2 | 4,426 / 616, 7.2 | 6,406 / 946, **6.8** |

- Both were warmed on other queries of the same shapes: DuckDB by the trials that pick each shape's fastest SQL, and Halvern by about 960 queries in 120 s.
  Warmth matters. After only 30 s, as under [Growth](#growth), Halvern's everyday median would be 1.8 to 2.0 times lower than DuckDB's.
- DuckDB did not finish two `three-systems` queries in 6 s, and they are left out. Halvern took 723 and 799 ms for them.
- DuckDB's median was lower on 4 of the 44 shapes: `readmission` (81 / 133 ms), `dense-last` (139 / 201), `lab-in-band` (28 / 29) and `lab-rise` (24 / 25).
- DuckDB's own figures vary. On the same queries, two earlier runs gave it an everyday p50 of 88 and 89 ms, a p99 of 416 and 390, and 1,384 and 1,099 ms of CPU.
- At least 42 GiB of memory stayed available, and the virtual cores waited for their host for 48 s beside 12,774 s of work.

### Where the CPU goes

`WARM_UP=60 experiments/fixed-cost/run serial FOLDER` on the same data: 500 everyday queries, which took 383 ms of CPU each.

| Threads | Share |
| --- | --- |
| Sites: planning, reading, matching and replying | 44% |
| Sites: still compiling, each of the 60 for itself | 18% |
| Sites: sockets, timers and the rest | 10% |
| Gateways: the workers that merge | 19% |
| Gateways: the rest | 5% |
| Ledger | 4% |

The target allows an everyday query 127 ms. The first row alone takes more, so an end to compiling would not reach it. [What was tried](per-process-overheads.md).

## Growth

`run create NAME SITES 1 PATIENTS`, then `run serial NAME`: the same 300 queries one at a time, on freshly started nodes after 30 s of warm-up, with answers not checked.
The heavy and adversarial p99 are the slowest query. The columns are from different machines of one kind.

| | 91 million events | 905 million | 91 million at 300 sites, `6ad1a10` |
| --- | --- | --- | --- |
| Everyday p50 ms | 25, 27 | 41, 42, 44 | 85 |
| Everyday p99 ms | 63, 62 | 129, 124, 140 | 161 |
| Heavy p99 ms | 200, 187 | 800, 805, 876 | 1,075 |
| Adversarial p99 ms | 193, 194 | 583, 600, 646 | 385 |
| The mix's p99 ms | 161, 179 | 590, 600, 637 | 681 |
| Everyday CPU ms | 205, 212 | 420, 465, 479 | 1,717 |
| Heavy CPU ms | 683, 685 | 4,104, 4,118, 4,314 | 5,822 |
| Adversarial CPU ms | 549, 688 | 4,113, 4,185, 4,403 | 3,539 |
| The mix's CPU ms | 301, 313 | 1,163, 1,205, 1,255 | 2,460 |
| Everyday summary kB | 272 | 1,854 | 306 |
| Idle cores | 0.9, 0.9 | 0.7, 0.8, 0.8 | 2.9 |
| `up`, s | 12, 15 | 18, 19, 20 | about 40 |
| Bytes an event on disk, the ledger's included | 19.6 | 19.0 | **21.0** |

- Ten times the data costs the mix 3.7 to 4.2 times the CPU, and no class more than 8.0 times.
- One more site costs an everyday query about 6 ms of CPU, while its process is still warming up, and 0.01 idle cores. Sites as small as those 300 pass 20 bytes an event.
- The 1.8 million members of the largest data set arrived in 500, 320 and 288 ms, at the end of `run duckdb`.

### The path to 200 million patients, on paper

That is 100 billion events, 111 times the largest run above. These are straight lines through the figures above, not measurements.

| Resource | Rate | At 200 million patients and 300 sites | What it needs |
| --- | --- | --- | --- |
| Disk | 19 bytes an event | 1.9 TB, times three replicas | 190 GB a replica at a site with a tenth of the data |
| CPU, everyday | 0.32 ms a million events, and 6 ms a site | 34 core-seconds a query | 16 cores a replica keep that largest site under 0.3 s |
| CPU, whole mix | 1.1 ms a million events | 110 core-seconds a query | 610 busy cores at 20,000 queries an hour, or 61 at 2,000 |
| Summaries | 2 kB a million events everyday, 16 kB heavy | 200 MB and 1.6 GB a query | About 16 gateways at 10 Gbit/s, each merging a share |
| Directory | 4 bytes for each of a patient's 2.3 sites, and a name | About 5 GB | Room in every gateway's and ledger node's heap |

Sites scale by adding cores. Two things would have to change: the first round's presence bitmaps all go to one gateway, and each gateway holds the whole
directory. Both would be split by ranges of patients, as merging already is.

## Against the baseline

Tag `baseline` and `3509eb4` took turns, each with its own 100,465,552 events and freshly started nodes. Each run had 167 queries at 20,000 an hour and 5,000 written
events a second. With so few, the heavy and adversarial p99 are the slowest query.

```sh
run create NAME 60 1 200000     # with HALVERN set to the other checkout's launcher for the baseline; add --tls for TLS
run open NAME --seconds 30 --warm-up 15 --events-per-request 25 --timeout-ms 30000 \
    --checks-per-shape 1 --check-patients 5000 --query-seed SEED
```

| Seeds 1, 2, 3 | `baseline` | `3509eb4` |
| --- | --- | --- |
| Everyday p50 ms | 86, 88, 88 | 63, 53, 62 |
| Everyday p99 ms | 645, 430, 837 | 326, 101, 271 |
| Heavy p99 ms | 1,655, 1,953, 1,650 | 823, 353, 1,021 |
| Adversarial p99 ms | 615, 1,354, 781 | 278, 259, 276 |
| Acknowledgment p99 ms | 131, 149, 148 | 84, 64, 90 |
| CPU ms a query, with writes and idle use | 2,389, 2,501, 2,517 | 1,853, 1,555, 1,905 |
| Everyday summary bytes a candidate | 5.3, 4.4, 4.7 | 5.3, 4.4, 4.8 |
| Heavy summary bytes a candidate | 15, 15, 13 | 11, 12, 11 |
| Adversarial summary bytes a candidate | 33, 32, 28 | 32, 31, 31 |
| `up`, s | 9, 11, 14 | 14, 17, 21 |
| Seconds that the virtual cores waited for their host, beside 1,300 to 1,500 of work | 14, 9, 18 | 9, 4, 74 |

No run had a miss, or a wrong answer among its 48 checked. Every latency and the CPU are lower than the baseline's for every seed, but **starting takes about half as long again**.
Loading took 22.8 s at the baseline and 18.2 s at `3509eb4`. Such short runs vary: on another machine of the same kind the baseline's everyday p99 was 378, 154 and 526 ms.

## Writes, TLS and starting

**Writes.** `run open` as above, with `--seconds 15 --warm-up 10 --shapes everyday --writes-per-second 50000 --events-per-request 50`.
Three runs of `a13abb0`, each on freshly started nodes and the folder that the last one left. Arrivals are random at that rate. Every write was acknowledged, and each run's 26 checked answers were right.

| | `a13abb0` | `1c03156`, on another machine |
| --- | --- | --- |
| Events a second | 48,317, 49,105, 49,181 | 49,112 |
| Acknowledgment p99 ms | 229, 281, 1,369 | 69 |
| Everyday p99 ms | 640, 654, 1,461 | 221 |
| Cores that the nodes used | 23, 24, 30 | 16 |

**This is worse than the older commit**, and it worsened from run to run. It has not been profiled.
A run on `3509eb4` was stopped after 220 s, where these took about 60. Its output was lost, so whether the nodes or the benchmark stalled is not known.

The cost is in the first minute after a start. In three runs in a row on the same nodes (`a13abb0`, the shared machine), the acknowledgment p99 was 95, 45 and 43 ms on 20, 12 and 9 cores, and the everyday p99 598, 91 and 62 ms.
Beside a full test run, freshly started nodes still acknowledged everything, with a p99 of 11 s.

**TLS**, with the baseline's commands, seed 1 and commit `7919a02`:

| | Everyday p50, p99 ms | Heavy p99 ms | Adversarial p99 ms | Acknowledgment p99 ms | CPU ms a query | Loading, s |
| --- | --- | --- | --- | --- | --- | --- |
| Without | 70, 254 | 590 | 333 | 91 | 1,506 | 17.4 |
| With | 68, 245 | 600 | 377 | 90 | 1,520 | 18.7 |

**Starting**, after the build (`run start`): `demo` on two cores took 13.5 s on `1c03156`, and `up` with 3 sites of 3 replicas 3.6 s on `526c81c`.

## Forms of query

`run serial NAME forms` on 91 million events. The forms take turns. Each figure is the median of 15 requests in ms, to the last byte, with the nodes' mean CPU ms in brackets.
The texts are in `experiments/one-machine/measure.py`.

| Cohort | Members | Count | With attrition | With index dates |
| --- | --- | --- | --- | --- |
| A statin, a high lab value, no discharge between | 791 | 33 (214) | 38 (319) | 33 (217) |
| Three steps | 7,220 | 50 (359) | 55 (448) | 56 (386) |
| `"RXNORM:*"`, then `"LOINC:*"` | 174,064 | 54 (621) | 55 (629) | 160 (1,589) |

The wide cohort's dates take 2.96 times as long as its count, so another run could pass the limit of 3. One site's match settles a count but not the earliest date,
and so they take 7.4 MB of summaries against 0.8 MB (commit `7fb2dfa`).

As the first of two steps, one code took 45 ms, a prefix 50, `UNDER` over a class made from that prefix 65, `EXCEPT` 55, `SINCE` with `UNTIL` 35, `LAST` 42, `ANY UNIT` 45, `AGE` 61 and `AT LEAST` 43.

## Loading

`run load 2000 20000 80000` once, and `run load 2000 20000` twice: CSV files in turn into one new site.

| Events | Wall s | The command's CPU s | The nodes' CPU s | Thousands of events/s a core |
| --- | --- | --- | --- | --- |
| 981,740 | 2.9, 3.1, 3.6 | 2.9, 3.2, 3.6 | 5.9, 5.7, 6.6 | **112, 110, 96** |
| 10,080,408 | 13.0, 11.7, 11.9 | 10.1, 9.4, 9.9 | 13.7, 12.5, 13.7 | **424, 460, 427** |
| 39,587,932 | 47.5 | 32.2 | 40.1 | 548 |

Starting and compiling weigh on the smaller files, and the last one meets warm nodes. On another machine, one run of `6ad1a10` loaded the second file at 525,000. [What was tried](bulk-loads.md#a-third-pass).

Each data set below has 90.9 million rows, which become 101.7 million events. It was dealt over five sites of one replica on the **shared machine**.

```sh
python3 experiments/one-machine/datasets.py FORMAT 90000000 FOLDER    # needs the duckdb package
HEAP=256m run dataset FOLDER
```

| Format | GB on disk | Heap allowed | Wall s | The command's CPU s | The nodes' CPU s | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| OMOP CSV, gzipped | 2.3 | 256 MiB | 432 | 293 | 347 | `7fb2dfa` |
| OMOP Parquet | 2.3 | 1 GiB | 432 | 397 | 342 | `e329ff9` |
| Synthea CSV, gzipped | 1.9 | 256 MiB | 306 | 250 | 366 | `f5b1a5b` |
| FHIR NDJSON, gzipped | 2.0 | 256 MiB | 437 | 1,032 | 326 | `f5b1a5b` |

Tables are read on one thread, and FHIR on up to seven. A vocabulary of OMOP's size, 6 million concepts and 72 million ancestor rows, loaded in 111 s (151 of CPU) with a 3 GiB heap (commit `7fb2dfa`).
It takes 130 MB at each ledger node and 490 MB at each gateway. With those concepts given as `--concepts`, a small `load` took 12 s in a 1 GiB heap.

## Commands and endpoints

`run sizes small VOCABULARY` and `run sizes large VOCABULARY`, commit `7fb2dfa`, **shared machine**, five sites of one replica. The load varied from minute to minute, which is why some small cells are the slower.

| | Small | Large |
| --- | --- | --- |
| Patients, and events in the cluster | 220, 0.1 million | 220,000, 110 million |
| Events in the file for `load`; in a write | 10,000; 1 | 10 million; 10,000 |
| Concepts in the vocabulary | 10,000 | 6 million |
| Codes in "many codes"; tokens; queries in the audit trail | 1; 1; a few | 1,000; 500; 10,000 |
| Sites for `layout` and `bundle`, with three hosts each | 3 | 600 |

Commands ran once. A cell is wall seconds, then the CPU seconds of the command and of the nodes, which leave out nodes that it starts or stops.
`export`, `backup` and `restore` are of the largest site, and `restart` is of two nodes.

| Command | Small | Large | Command | Small | Large |
| --- | --- | --- | --- | --- | --- |
| `generate` | 5.9 (3.4 + 7.3) | 46.3 (47.6 + 170.0) | `query` | 3.9 (2.4 + 0.5) | 2.3 (2.7 + 0.5) |
| `bench` | 17.0 (5.1 + 19.8) | 21.1 (5.5 + 100.1) | `query --index` | 4.1 (2.4 + 0.6) | 4.2 (5.0 + 4.6) |
| `generate --out` | 2.7 (1.9 + 0.3) | 10.1 (9.2 + 1.2) | `cohort` | 3.2 (2.3 + 0.5) | 2.4 (3.0 + 1.1) |
| `load` | 4.1 (3.4 + 1.1) | 18.6 (14.3 + 13.1) | `export` | 2.7 (2.1 + 0.3) | 21.8 (13.4 + 20.1) |
| `load`, again | 5.0 (3.8 + 1.8) | 30.8 (13.5 + 25.5) | `verify` | 5.2 (3.2 + 2.3) | 32.4 (41.6 + 66.1) |
| `vocabulary` | 5.6 (3.8 + 1.2) | 124.0 (125.8 + 28.2) | `backup` | 2.7 (2.3 + 0.3) | 8.2 (6.8 + 1.8) |
| `status` | 2.6 (1.6 + 0.4) | 1.9 (1.9 + 0.2) | `restore` | 2.3 (1.9 + 0.0) | 5.7 (6.9 + 0.0) |
| `snapshots show` | 3.8 (1.9 + 0.4) | 1.6 (1.8 + 0.1) | `accept-loss` | 2.2 (1.8 + 0.4) | 1.5 (1.9 + 2.0) |
| `token list` | 2.2 (1.8 + 0.2) | 1.8 (1.8 + 0.4) | `add-site` | 4.1 (2.3 + 4.6) | 5.0 (2.8 + 7.6) |
| `audit` | 2.7 (2.1 + 0.6) | 1.9 (1.9 + 0.2) | `retire-site` | 2.6 (1.9 + 0.9) | 2.3 (1.9 + 0.8) |
| `snapshots pin` | 2.5 (1.7 + 0.4) | 1.7 (1.8 + 0.2) | `down` | 3.3 (1.4 + 0.0) | 2.7 (1.6 + 0.0) |
| `snapshots release` | 2.7 (1.8 + 0.3) | 1.6 (2.0 + 0.1) | `up` | 10.6 (2.6 + 0.0) | 8.8 (3.5 + 0.0) |
| `snapshots expire` | 2.7 (1.8 + 0.3) | 1.6 (1.9 + 0.1) | `restart` | 11.7 (2.5 + 0.9) | 6.8 (2.5 + 0.0) |
| `token create` | 2.3 (1.8 + 0.3) | 1.6 (2.1 + 0.2) | `layout` | 2.0 (1.4 + 0.5) | 5.3 (4.6 + 1.0) |
| `token revoke` | 5.1 (1.8 + 0.5) | 4.6 (2.1 + 0.4) | `bundle` | 3.5 (3.3 + 0.6) | 15.9 (38.2 + 2.7) |
| `codes` | 4.6 (1.8 + 2.2) | 5.9 (2.3 + 12.9) |  | |  |

Endpoints are in ms: the median of seven requests after an untimed one, but one request for the three downloads.

| Endpoint | Small | Large | Endpoint | Small | Large |
| --- | --- | --- | --- | --- | --- |
| `GET /health` | 8 | 5 | `GET /v1/codes?search=FOUR+WORDS` | 46 | 915 |
| `GET /ready` | 4 | 2 | `GET /v1/vocabularies/1` | 44 | 2075 |
| `GET /v1/status` | 6 | 4 | `POST /v1/events` | 47 | 93 |
| `GET /v1/token` | 5 | 4 | `DELETE /v1/corrections/ID` | 31 | 12 |
| `GET /v1/sites` | 6 | 2 | `GET /v1/export` | 139 | 25271 |
| `GET /metrics` | 21 | 29 | `GET /v1/backup` | 116 | 3397 |
| `GET /openapi.yaml` | 7 | 6 | `GET /v1/audit` | 49 | 26 |
| `GET /` | 11 | 5 | `GET /v1/audit?who=nobody` | 52 | 35 |
| `POST /v1/readings` many codes | 6 | 11 | `GET /v1/audit/1` | 23 | 15 |
| `POST /v1/queries` many codes | 61 | 59 | `GET /v1/admin/ledger` | 23 | 17 |
| `POST /v1/queries` three events | 87 | 57 | `GET /v1/admin/tokens` | 22 | 28 |
| `POST /v1/queries` UNDER | 61 | 193 | `PUT /v1/admin/tokens/NAME` | 33 | 21 |
| `POST /v1/queries` everyone | 58 | 57 | `DELETE /v1/admin/tokens/NAME` | 3125 | 3117 |
| `POST /v1/queries` everyone, with index | 68 | 162 | `PUT /v1/admin/pins/ID` | 33 | 17 |
| `POST /v1/cohorts` everyone | 63 | 450 | `POST /v1/admin/expire` | 23 | 15 |
| `GET /v1/codes?search=LOINC:17` | 41 | 913 |  | |  |

- Revoking a token [waits](../docs/security.md#tokens) until no node can still accept it.
- A search reads the whole vocabulary when it finds too few stored codes, as both of these do. The first after a gateway starts took 2 to 3 s; the large `codes` is such a one.
- The widest gaps that remain: a CSV export is made on one thread, and loading a file again costs more than loading it, since every id is looked up.
- `POST /v1/loads`, `POST /v1/vocabularies` and the routes that add, retire and reset a site are timed through their commands.
