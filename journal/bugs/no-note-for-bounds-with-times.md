# A bound that failed TIMES got no note

- **Found by** a model running studies from start to finish.
- **How it showed.** `>100` with an upper limit of 40 failed `> 3 TIMES "range_high"` in silence.
- **Cause.** Only plain comparisons were searched for bounds.
- **Fix.** Both kinds share one search.
- **Cost.** One more probe for each such comparison.
- **Test.** `DataChecksTest.notesNameBoundsThatCannotBeComparedWithATag`.
