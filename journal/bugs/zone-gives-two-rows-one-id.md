# With `--zone`, two rows got one id

**Found by** a model testing 0.6.0.

**How it showed.** In Berlin, hourly MEDS readings of one value lost one each night, as a "repeat". In Chicago, six-hourly doses refused the whole load. The new law on zones then found the same in Synthea and in OMOP tables with no row ids, and a second form: a row at 02:00 on the night that the clocks skip it got the id of the row at 03:00.

**Cause.** The hash behind a row's id takes a date alone for its 00:00 UTC, and a skipped time for the instant that it is read as. A row with no key has nothing else to tell it from its twin.

**Fix.** `Twins` looks at all of a patient's events that share a hash. The one that is written as the earliest keeps the id, and each other gets a hash of that id and its form. East of UTC, a day's dates alone also move a second ahead of a reading of the same code at 00:00 UTC, since a query for "three in a row" still saw two instants.

**What else was weighed.**

- Marking every time at 00:00 UTC makes an id depend on its row alone. But it changes a stored id for one in 24 hourly rows, and refuses corrections from every older export of them.
- Letting the date alone always keep the id is simpler. But in Chicago the dose at 18:00 comes with one night's delta and the midnight dose with the next, so an id would pass to another row every night.
- Letting the first row that is read keep it makes ids depend on the order of files.

**Cost.** An id still passes to its twin if the earlier row arrives later, or leaves. The load stops if that id is corrected. The first load of each source after the upgrade reads all its kept rows again.

**Event files.** This fix left out their rows without ids, since such a file is read as a stream, and a model testing it showed the same loss there. That has [a fix of its own](date-and-evening-shared-an-id.md).

**Tests.** `ZoneLawTest`, `ZonedDeltasTest`. The law's first run with more zones found that a skipped hour in London looked as if it were written in UTC.
