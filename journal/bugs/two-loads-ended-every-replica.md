# Two loads at once ended every replica, and a revising extract stalled writes

**Found by** a model testing 0.6.0. A file of 2.5 million events was loaded while an extract with their next revision was under way. Every replica ran out of heap, and again at each start. With no race, an extract that revised 4 million events of a file stopped writes for 78 s.

**Cause.** Adoption looked each revising event up twice, to find those that had come after the load's comparison and lacked a holder's row. It then stored all such rows as one write. A load that met a newer segment was also judged row by row.

**Fix.** Since format 8, adoption looks only at the ids that were written after the comparison (`LateRows`). If those are more than a write may have, the load is sent again.
An older entry keeps its rule, and stores its rows in batches, so a site that it has ended starts again. Newer segments are compared as the others are, and a merge waits for a large load's adoption.

**Cost.** The second of two such loads is sent twice. A finished merge waits for up to 30 s, and is then begun anew. A load that outlasts the snapshots' retention is adopted by the old rule.
Applying the extract of 4 million events now takes 0.3 s of a core, against 36 s.

**Test.** `BoundedEntriesTest`. Nothing tests the merge's wait, on which no result depends.
