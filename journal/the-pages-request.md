# Attrition and a breakdown for the price of two counts

[searching-a-chain](searching-a-chain.md) goes on from here, with the longest queries.

## The problem

The workbench asks for attrition and a breakdown. In release 0.3.0 that cost eight times the count, and at full size 62 of 73 wide requests were refused under load. The benchmark had timed only counts.

## Method

`experiments/query-path/Forms.java` runs every shape over 60 real stores of 450,000 patients in one process, and scales the costs to 18 million.
Bytes are exact. CPU is thread time on a busy machine, where the same code varied by 30%. Costs that do not grow with the data are scaled too, and are about a third of an everyday figure.
Each line has a hash of the whole answer. After every change the hashes were compared with 0.3.0's or with the step before, also on stores in three time zones.

## What each change gains

Figures marked so come from an earlier trial of the same changes, on the same stores.

| The page's request, by the shapes' weights | Core-seconds | MB from sites | MB of members |
| --- | --- | --- | --- |
| 0.3.0, in that trial | 54 | 242 | 60 |
| Dates as keys, in that trial | 16 | 242 | 60 |
| One unit, rough indexes and tallies in the parts | 12 in that trial, and 17.0 against 63.8 in ours | 157 | 0 |
| [The search](searching-a-chain.md) | 14.3 | 156 | 0 |
| The count, for comparison | 7.5 | 52 | 0 |

**Dates as keys.** A breakdown needs the index's local date, and so every event of the first step was built whole. But a local date is only a shift of the day by at most one, and storage already selects rows by that shift.
So the instants of each shift are read as keys, from rollups too. Exports and `AGE` gain the same: `atlas-wide` as a count went from 119 core-seconds to 41.

**One unit.** Attrition and the index were two units, and each sent its own summaries. Now the index is an output of the unit that has the stages. That holds for exits too, and for the first pattern of an `AND` of cohorts.

**Rough indexes.** A cell needs only the year and the age band. Blurred times bound the index from both sides, and about one member in a hundred has bounds in two cells. Only those send exact times.

**Tallies in the parts.** Every member's name went to the coordinator, which counted them on one thread: 925 MB and 7 s for a cohort of everyone. Now each range returns `Cell`s, which add up.
A cell has a table, a label, a count, a sum and a fingerprint. Person-time uses the sum. A row of Table 1 or a histogram by day is one more table, filled in `RangeMerge.report` from one more of the unit's outputs.

## On the kept-back shapes

They ran once all of this and of [the search](searching-a-chain.md) was built, on a quiet machine of 32 cores: `Forms` with `-DkeptBack=true -Dthreads=12 -Dwarm=2` on 225,000 patients.
The builds took turns, three runs each. The first of 0.3.0 was stopped at our limit of 110 s, and gave no figures. The new build also has the fitted codes. No answers were compared in these runs, and they leave out the network.

| Core-seconds, by the shapes' weights | 0.3.0 | Now |
| --- | --- | --- |
| The page's request | 114, 101 | 18.8, 16.6, 16.0 |
| The same, everyday shapes | 10.2, 8.6 | 6.5, 5.7, 5.9 |
| The same, the dearest shape | 6,419, 6,232 | 185, 179, 168 |
| The count | 13.3, 10.3 | 12.5, 11.5, 10.7 |
| The same, the dearest shape | 170, 121 | 151, 158, 171 |
| MB from sites: page; count | 269; 91 | 136; 75 |

So the page's request costs a sixth of what it did, and 1.5 times its count. A tenth would need cheaper counts, which did not move.

## Births: when to ask

| Option | Rounds | |
| --- | --- | --- |
| Five leaves in every summary, as in 0.3.0 | No more | Every site that knows the patient then has a part, so fewer are decided by one site alone. |
| Only of known members, after the verdict | Up to 6 | Members wait in a state of their own until the birth says whether their bounds will do. |
| **Of possible members, in the round of their summary** | 2 for everyday queries, 2.9 for wide ones, at most 5 | It is at most what 0.3.0 sent, in three bytes. |

The question takes 15% of an everyday request's CPU, and much of that is fixed. A round costs 40 ms or more, and a second with far sites. So we pay the CPU.

## What the merge sees

Sharing a unit could have shown the merge more. Those who meet only early stages would have sent local dates and exits, which 0.3.0 asked only of possible members. We noticed that only after the first version had passed every test.
So whoever is out of the cohort after round 1 gets a summary without the index (`Ask.Serves.GOALS`). One difference remains: their first step is not thinned, as it could be in attrition alone.
In all, the page's request reveals 21 million exact instants where 0.3.0 revealed 37.

## What is left

- An everyday request sends its first step twice, with and without local dates. Sending only the rows whose date is shifted would nearly do. It fails where two sites have one instant, in UTC and east of it.
- An everyday profile is flat: no stage has over 14%.
- A count settles a patient by a match at one site. A breakdown cannot, since another site may hold an earlier match. So `most-patients` sends 310 MB, against 8 for its count.
