# A span that was clipped to a last date held the next one

- **Found by** a model mending [joined spans](joined-span-has-one-edge.md).
- **How it showed.** A stay ends on 3 January at 20:00-08:00. A diagnosis dated 4 January was `DURING` it, even with `CLIPPED TO "2021-01-03"`.
- **Cause.** The clip cuts nothing there, and a timed end goes by its instant, which is after 00:00 UTC on the 4th.
- **Fix.** `DURING`, `SAME SPAN` and `THE END OF` also ask the same spans stretched to their last dates, and both must hold the event. [A test of the dates has since replaced that](clip-forgotten.md).
- **What we rejected.** Comparing that end by local clocks would misjudge times of other zones. A new kind of end would change every comparison and the summaries.
- **Cost.** Such a guard is worked out twice, if it has a last date and no `BY DAY`; not measured. No format changes.
- **Test.** `LocalDatesTest.norDoesThatPartAlone` and `noFormSeesTheDateAfterAClipAndAllSeeItsLastEvening`. One model changed both the engine and the reference, so only those cases judge it independently.
