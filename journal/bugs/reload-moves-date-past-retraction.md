# A plain reload moved a date alone back past a retracted event

- **Found by** a model fuzzing the upgrade: 29 more events differed from a first load than after `--replace`. Two more seeds gave 11 and 22.
- **How it showed.** A date alone that followed a timed event lay at 00:00 after a reload with no option, if that event had been retracted.
- **Cause.** When a row near it went, the site placed the date afresh by the events that it stores, and the retracted one is not among them.
- **Fix.** The events that a load leaves out for a correction place dates too (`DateMoves.noteLeftOut`).
- **Cost.** They wait on disk with the new events. A delta that lacks the retracted row cannot do this, since the site keeps only digests of it.
- **Test.** `RowsInTwoLoadsTest.aDateAloneStaysAfterARetractedEventThatTheLoadHas`.
