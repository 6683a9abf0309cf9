# The largest writes were never acknowledged

**Found by** a model that tested which answers and writes are due. Its script passed with 50,000 events; the bug showed with 100,000 once they no longer ended the replica.

**How it showed.** Every try got 503 for over a minute, though the first had been stored.

**Causes.**

- After a slow upload a write had 4.5 s to commit, whatever its size, and each try was logged behind the last.
- A repeat cost more than the first try. To read one stored row, `RowReader` made an array as long as its code's list of variants: 47% of all that the replica allocated.
- By reading: a write that overdrew the budget was refused if any other was under way, and while it ran all others were.

**Fix.** A write gets a second more for each 2 MiB. Such a write first commits an empty entry in the usual time, so it is still refused promptly without a majority, and is not logged behind an earlier try. One row is read without the array. A write is charged at most the three quarters of the budget that large ones may have.

**Cost.** One more entry for each write of 2 MiB or more. The longer limit also [delayed refusals](large-write-refused-late.md).

**Tests.** `SmallHeapTest.aWriteOfTheMostEventsWithTheMostTagsIsSaved`, which failed so with the memory fix alone, and `MemoryBudgetTest.theLargestRequestAndSmallOnesDoNotRefuseEachOther`. The same 58 MiB sent three times took 9, 13 and 9 s on a busy machine; before, the second and third got 503.
