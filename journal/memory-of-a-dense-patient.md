# The memory of a long query over a dense patient

## The problem

Sweeps take their sets from a pool, which was released only between patterns. So a pattern held one set for each step and guard, at 3 to 6 MB a set
when a patient has 200,000 instants. The limits allow 128 steps, and a replica's heap may be as small as 512 MiB. A node exits when its heap runs out,
and the gateway sends a failed request to the next replica, so one query could have ended a whole site.

Reading the pool's code raised the suspicion. Running sites and merge in one process with `-Xmx512m`, on one patient with 200,000 events, confirmed it:

| Query | Events at | Before | After |
| --- | --- | --- | --- |
| 10 steps | one site | answers, 80 MiB allocated | 43 MiB |
| 128 steps | one site | out of memory | answers, 64 MiB |
| 126 guards | one site | out of memory | answers, 60 MiB |
| 128 steps | 40 sites | out of memory | answers, 260 MiB over four rounds |
| 127 different selectors that each accept every event | one site | out of memory | refused |

## What changed

- The forward sweep needs only its latest set, so it hands the others back after each step (`Sweeps.keepOnly`).
- A focus, a witness and a suffix need every step's set at once. They only hasten a verdict, so a patient for whom they would be too large goes without
  (`Judge.canTraceSteps`). The price is that the last round reveals all of that patient's instants of the query's selectors.
- Different selectors need a set each, however the sweep is arranged. `Scratch` charges arrays as they grow, which is rare, and refuses a slice that would overdraw a quarter of the heap.

## A wrong first version

At first the focus was given up when either bound was large. With the threshold lowered to 300 runs, 4 of 756 random queries failed with "doubt is left after an unlimited round".
When a site is missing, doubt rightly outlasts the last round, and the merge stops because the focus holds nothing more to ask. But that round's answers had pushed the sure bound
over the threshold, so the focus widened to all of time. The whole focus now goes by the possible bound alone, which for such a patient is always one run. Then none of 2,100 failed.
