# TODAY, AS OF, new members and coverage

## The problem

Three everyday questions could not be asked: "who is overdue today", "what would this study have given last June" and "who is new since last week". Nor could a researcher see at which sites, and in which months, a code was recorded.
Each had to keep exact answers on one snapshot and true bounds with a site missing. Each was to cost at most 1.5 times the nearest query without it, and `newSince` 2.2 times.

## Method

`experiments/query-path/Additions.java` runs each shape with and without the addition, in turn, over 60 real stores of 300,000 patients. The figures are ratios of thread time on a busy machine, where one shape's ratio varied by a third between runs.
Sites of 5,000 patients overstate the fixed costs.

## The snapshot's date

An id must fix `TODAY`, so the date is in the log, and it never falls. The plain way is for the leader to stamp each entry. But then one leader whose clock says 2099 spoils `TODAY` for good.
Every audited command already carries the asking node's time. So an entry takes the earlier of the leader's day and the latest asker's. Two wrong clocks can still do it, and a rebuild of the ledger resets the date. One turned out to be enough, so [a vote](the-networks-date.md) has replaced this.

## TODAY

| Option | |
| --- | --- |
| A constant row at the merge | Sites would send nothing for it. But every pass would need a new operator, and "has any event" a second rule. |
| **A selector that each site derives** | No operator changes. Home matches, polarity and bounds hold as they are. |

The price is that every site which knows a patient has a part in their verdict. `time-overdue` costs 1.5 to 1.9 times its nearest shape, which starts from `LAST` and has under half as many members. That misses the target.
The next step would be to turn a window around `TODAY` into a date filter, so that holders alone settle it.

## AS OF

We first meant to wrap each selector in the parser. That misses the selectors that the planner makes up: the births of `AGE`, those that settle a vague birth, and a breakdown's sexes. So the date is in the plan, and a site cuts whatever it reads.

| How a site cuts; as a count | Everyday shapes, by weight | `any-of-codes` | `most-patients` | `atlas-wide` |
| --- | --- | --- | --- | --- |
| A date filter in the store | 1.35, 1.49 | 4.0, 4.8 | 2.3, 3.3 | 2.0, 3.4 |
| **Read all dates, and drop the later keys** | 1.07, 1.09 | 1.7 | 1.1 | 0.9 |

We had guessed that the store's own filter would be the cheap way. It costs a selection its bitmaps and rollups. Selectors under `END OF` or `AS WRITTEN` still use it, and were not timed.
The page's request costs 1.2 times as much with `AS OF`.

The parser clips the cohort's periods, so the reading and the reference show it. A count would pay for clipped periods, though that clip can remove nobody. So the planner takes it off again where only starts are read.

## New members

| Option | |
| --- | --- |
| Two queries that list members, subtracted by the coordinator | Every name travels twice, and a breakdown would be of the wrong people. |
| The first run returns bitmaps, which the second takes | We had designed this before we read that patients' numbers differ between gateways after an erasure. It would have been wrong, and rarely. |
| **One gateway merges a part on both snapshots** | The bitmaps stay in one process, and both runs use one list of withdrawals. |

Bounds subtract too: a patient is certainly new if certainly in now, and certainly out then. `maxCount` does not use the sites' totals, since a retraction can make a member new.
A count costs 1.9 to 2.1 times as much, and the page's request 1.3 to 1.5 times. Old members are still asked for their index, which is wasted.

## Coverage

The notes' totals have steady months already. But they lag the snapshot, keep only common codes, hold withdrawn patients, and cannot be added up over an `UNDER`. So each site reads the codes' events at the snapshot's version.

Parts could each return a histogram. That would be up to 1,000 codes times 60 sites times 300 months for each part, and would show the gateway every month. Instead one call reads the whole site, and returns a count and two months.
That call must name the site's withdrawn patients, which the threat model now says.

| Everyday shapes, by weight | Count | Page |
| --- | --- | --- |
| Counting by day in a hash map | 2.8, 3.0 | 1.9, 1.9 |
| Counting by month, from a table of days | 2.2, 2.3 | 1.7, 1.7 |

That misses the target. A count reads bitmaps, and coverage reads every event. Monthly totals in each segment would close the gap, at the price of a new storage format.

A blurred token could move `AS OF` through a month, and find the day of the patient who completes its crowd. So such a token is told only whole months.
