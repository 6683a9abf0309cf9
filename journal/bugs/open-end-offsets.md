# An offset moved an open end

- **Found by** a model testing the planner.
- **How it showed.** `"drug" AND DURING "observed" FROM 0 DAYS BEFORE TO 30 DAYS AFTER ITS END` lost every patient whose drug and period were both open.
- **Cause.** An open end is a large number, and offsets were added to it. The reference did the same, so no random test could differ.
- **Fix.** `Op.AfterEnd` leaves an open end as it is. That alone would make an open span end `EVER BEFORE` another open one, since "before" is an offset of one second, so a window now says whether it is strict. The generator draws more open ends and more `ENDING`.
- **Cost.** None known.
- **Test.** `LocalDatesTest.anOpenEndStaysOpenUnderAnyOffset`, and `StudyFormsTest`, of which five tests fail with the mended reference if the offset is added again.
