# An erasure forked a site's replicas, or ended them all

Found by a model testing 0.6.0, in six ways. Each took plain use in the seven days after an unload.

## How it showed

A patient of an unloaded source was erased, and a feed retracted one of that patient's old events beside a new event of somebody else.

- Some replicas saved the write and others refused it. Acknowledged events were missing from most, and one snapshot gave three complete answers.
- A restart replayed the write with the other verdict, and so took it from every replica.
- A forked replica numbered its patients otherwise, and named a stranger as a cohort's member.
- If the name was already blanked, the entry threw. Each replica started over and met it again, for good.

`status` said that all was well.

## Cause

A correction of an id that is not stored is judged by the row that an unload removed. The look-up asked only whether the row had a kill at the unload's stamp. A purge adds a kill at stamp 0, and each replica then drops the row at its next rewrite. So the verdict went by the replica's files.

## Fix

A removed row counts only while no replica can have dropped it (`StandingRows.isKeptSince`). That is compaction's own rule turned round, so it also leaves out a load's rows that were never live, and those of a withdrawn part. Reading for the same mistake gave five more places:

| Where | What differed |
| --- | --- |
| Several rows of an id removed at once | The first in the order of the files was taken. It is now the highest revision. |
| A load's kills | A replica that prepared it early also killed rows that had died since. |
| An unload's kills | Likewise for the rows of a part that was withdrawn meanwhile. |
| Two removals under one stamp | A load that was prepared between them missed the second. Removals are now counted. |
| The ties in a site's report | They were renewed at a restart, and not when a correction named a new source. |

These were found by reading, and only the seeded test covers them. It does not reach the race between two removals.

## Cost

A correction of an erased patient's unloaded event is now always judged as one of an id that the site has forgotten, which may be 409.
[The design](../one-verdict-for-each-entry.md) says what becomes of entries that 0.6.0 logged.

## Test

`SameVerdictsTest` failed on 13 of its first 25 seeds before the fix, one of them with the entry that throws. `DecidedCallsTest` keeps other such reads out.
