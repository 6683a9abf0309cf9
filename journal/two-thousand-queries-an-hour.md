# 2,000 queries an hour on 60 sites

The brief allows ten seconds for a query at this rate, beside 5,000 writes a second. We ran it once on `e6d26ffb`, with an eighth of the full size: 60 sites of one replica, 2.23 million patients and 1.12 billion events, on 32 cores.

```sh
./halvern up --dir D --sites 60 --replicas 1
./halvern generate --dir D --patients 2230000
./halvern bench --dir D --seconds 900 --queries-per-hour 2000 --checks-per-shape 1 --check-patients 5000 --check-chronic 1
```

**The machine was not quiet.** The cluster took 6.4 cores, but builds and tests beside it kept the load between 46 and 328. We had guessed that those would start later. The cluster was filled in two steps, the second just before the run.

| | Asked | Refused | p50, ms | Slowest answer, ms |
| --- | --- | --- | --- | --- |
| Everyday | 400 | 0 | 404 | 5,323 |
| Heavy | 76 | **1** | 1,431 | 6,050 |
| Adversarial | 24 | 0 | 1,021 | 4,430 |

The refused one was the only query of 60 steps, and ran out of its 9 s. The two of 30 steps took at most 4.3 s.

All 888,525 write requests were acknowledged, with a p99 of 694 ms. One answer of each of 67 shapes was checked by brute force on 5,001 patients, and none was wrong.
