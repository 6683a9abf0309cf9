# Queries that were short of time waited behind those with time to spare

**Found by** the fault checker (seeds 1152 and 1101), on 8 cores that nothing else was given.

**How it showed.** Site b came back to some 130 waiting queries, while site a lacked the newest version. Thirteen queries of 4 s were refused, and one in the other seed. Queries of 9 s that had come earlier were answered meanwhile.

**Causes.** [Turns for a fuller answer](turn-kept-for-another-site.md) went to whoever asked at the right moment, and the sites' cores to the oldest query. Neither asked whether the answer in hand could still be given, or how much time was left. Each turn also began a second run, which was bound to stall at a. And a query on an older version took a turn beside all newer ones, even those that were making headway.

**Fix.** `Turns` decides for all at once. A query goes first if it would otherwise be refused, and then by deadline. Its run has the rank of a first answer after a failure, which now rises as the time left falls. A turn runs only what can be had now. A newer version stops holding up an older one only once it has stalled.

**Gain and cost.** In the simulation, with 100 queries, the returned site could be 100 times slower than usual with no refusal; now 500 times. At 300 times there were 7 or 8 refusals and are none. But more of the queries whose site returned in the second half of their time now name it: 49 answers lack it, where 36 to 38 did.

**Wrong guesses.** That the earlier refusals came from a crowded machine: they repeated with the cores to themselves. And that ordering the turns would do. It left the 8 refusals at 300 times, since the run then waited at the site behind older ones.

**Test.** `TurnsTest`.
