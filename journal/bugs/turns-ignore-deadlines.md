# Queries that were short of time waited behind those with time to spare

**Found by** the fault checker (seeds 1152 and 1101), on 8 cores that nothing else was given.

**How it showed.** Site b came back to some 130 waiting queries, while site a lacked the newest version. Thirteen queries of 4 s were refused, and one in the other seed. Queries of 9 s that had come earlier were answered meanwhile.

**Causes.** [Turns for a fuller answer](turn-kept-for-another-site.md) went to whoever asked at the right moment, and the sites' cores to the oldest query. Neither asked whether the answer in hand could still be given, or how much time was left. Each turn also began a second run, which was bound to stall at a. And a query on an older version took a turn beside all newer ones, even those that were making headway.

**Fix.** `Turns` decides for all at once. A query goes first if it would otherwise be refused, and then by deadline. At the sites a short limit ranks a query earlier, as it already did in the gateway's queue, and one that has an answer to give ranks later. A turn runs only what can be had now. A newer version stops holding up an older one only once it has stalled.

**Gain and cost.** In the simulation, 100 queries meet a site that returns 300 times slower than usual, while another hangs. Seven or eight were refused, and none is. At 500 times, 12 still are. But more of the queries whose site returned in the second half of their time now name it: 50 answers lack it, where 36 to 38 did.

**Wrong guesses.**

- That the earlier refusals came from a crowded machine. They repeated with the cores to themselves.
- That ordering the turns would do. The run then waited at the site behind older ones, and as many were refused.
- That the run of a query in danger should be hurried. Seed 1152 then refused one query in place of 13: it had begun its run a moment before the site returned, and all the hurried ones overtook it. A rank is fixed when a run starts, so the usual rank must be the right one, and the exception must go backwards.
- That the last refusal of that seed came from turns which were held by queries with an answer to give. It had waited about 1.5 s for one, and then had 1 s at a site whose one warm replica took 1.5 s for each. Two changes were tried in the simulation, five seeds at each of 15 settings, and both were dropped. Letting such a query in beside the holders raised the refusals, from none to 69 of 500 at one setting. Taking the holders' turns away lowered them at five settings and raised them at five. What is left is the site's lack of cores.

**Test.** `TurnsTest`.
