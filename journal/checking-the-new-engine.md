# Checking the new engine and its flow control

## The checker had stopped reaching the engine

After the rewrite, seeds gave no wrong cohort, which looked like good news. But of 1,569 answers in two records, none took more than two rounds or sent a coarse time:
with a few thousand patients a round always costs more than it saves, so `Strategy.cheapest` always asks for exact times. Witnesses, leads, blurred times and stretches had never met a fault.

| Way in | Outcome |
| --- | --- |
| More data, until the prices tip | Not tried. A round is priced like about 7,500 instants on three sites, and the judge's brute force is in Python. |
| One gateway draws any strategy that the pattern admits (`halvern.gateway.anyStrategy`) | Chosen. The unit tests already had the function. The other gateway keeps the real choice, so one query's parts mix both. 60% of answers now end in round 3 or 4. |

`stops-work` needs a query that cannot finish. Nested `ALL WITHIN` is now linear, so the new one has ten `OR`s of sequences inside two of them, each of which doubles the operators.
A first version ended in a quick 413, which the old test would have taken for a query that was given up. Now only a timeout counts.

## What failed

The first batch was 26 seeds on 2907e5e with the random strategies. None gave a wrong answer or lost a write.

| Symptom | Seeds | Cause and change |
| --- | --- | --- |
| **One query of 1 KB ended every replica of a site** with `OutOfMemoryError`, at a heap of 512 MiB | Met while looking for a heavy query | Only results of 32,768 rows or more were ever forgotten, and a union held all its parts. The patient had 20,000. All results now count. |
| A query was told to narrow itself, though an incomplete answer was in hand | 15 | Most fell at the end of a `forgotten-commit`. In the one that we traced (916), the site returned in the last second. The queries that had waited for it made the network look busy, and a busy network blames no site. Blaming any site that had ever failed would break the rule that too much work is a refusal, so it is blamed if it was out for longer than it has been back. |
| `rebuild-ledger --backup` left a ledger node out for good | 605, 903 | The earlier fix asked whether any node had a log. A ledger that is founded by mistake cannot lead, so it has none. An identity now counts too. That fix had been tested, but its seed had not been run again. |
| A write got 500 at a replica with a damaged file | 908, 913, 918 | It gets 503, like a query. |
| Of 1,200 queries at once with a limit of 4 s, up to 19 had no reply after 8 s | 908, 918 | Planning took 5 ms a query on the virtual threads' two carriers, so later requests were not even read, and were planned past their deadline. It has threads of its own now. In one local surge each, the last reply came in second 6, not 8, and 272 were answered, not 10. |

## Rules of the judge that changed

| Rule | Why |
| --- | --- |
| A `counts` token may see a stored code as unmatched, unless 11 patients at one site have had it for 30 s. It must see the code of the mixed units, which one patient a site has, as unmatched, and must not be refused for it. | The contract hides rare codes from it. Every such finding was for that role. |
| It may be refused for naming a rare unit. | The same. The judge does not check that the unit is rare. |
| A blurred count may be 12 off, not 30. | That is what the manual promises. |
| A subtracted pattern with `AGE` rules nobody out while a site is missing (seed 912). | That site may know the birth more exactly, so the judge had demanded something unsound. |

## The second batch

It ran on 4d65ff7, with the changes above; [the past runs](fault-runs.md) have the totals. The first batch had 615 faults, and only 7 of its 26 seeds broke no promise
other than the known lack of a heavy query. Three more failed only on the rules that changed.

| Seed | Options of `check run`, with `--tls` if it is even |
| --- | --- |
| From 900, ending in 0, 1, 5 or 6 | `--faults 18 --slips 2 --ledger-losses 2` |
| in 2 or 7 | `--faults 36 --slips 1 --ledger-losses 1` |
| in 3 or 8 | `--faults 22 --slips 1 --ledger-losses 1 --finales 1` |
| in 4 or 9 | `--acts --faults 10 --slips 1 --ledger-losses 1` |
| 506, 601, 605, 607, 609 | `--faults 6 --slips 3 --ledger-losses 3` |
| 619 | `--acts --faults 2 --slips 2 --ledger-losses 2` |

| Outcome | New seeds | Earlier failures |
| --- | --- | --- |
| Passed | 923 to 928, 931, 935, 937 to 939 | 601, 605, 609, 903, 910, 916 |
| Failed `stays-available` | 921, 922, 929, 930, 932 to 934, 936 | 506 (also `by-deadline`, once), 607, 619, 908 |
| Stopped after 11 minutes, unjudged | 920 | |

**The refusals are not fixed.** In 934, two sites restarted as a query with a limit of 4 s arrived. They led again after about 2 s, and their cold processes needed the rest. The change above blames a site only
if it was out for over half of the time, so we think that this query fell just short, and that a wait for a replica to get the version should not count as load. Neither is shown. Busier machines failed more often,
but 908 failed at 1.4 threads a core, so starvation is not the whole cause. In 930, queries were refused as overload just after the ledger's leader lost power.

`stops-work` now mostly tests replicas: before a query was given up, the busiest one used a median of 1.4 cores, and the busiest gateway 0.03.
