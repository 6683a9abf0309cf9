# In an event file, a date and the evening before it shared an id

**Found by** a model testing the clients and connectors of 0.6.0.

**How it showed.** Of two doses with no ids, at `2024-01-05T19:00:00-05:00` and on `2024-01-06`, one was skipped as a repeat. A model testing the first fixes lost a row likewise with `--zone`, at a time that the clocks skip and the hour after it.

**Cause.** A derived id hashes the instant, and a date alone is its 00:00 UTC.

**Fix.** Stored ids must stay, so the site parts the two as it takes a load (`MidnightTwins`). The row that the site has keeps the id, or else the date does. The other gets an id of its own, under which later loads look for it first. A file is a stream, so the few timed rows wait on disk until its dates have passed. Only the reader knows a skipped time from one that is spelled with another offset, so it parts those (`SkippedTimes`).

**What else was weighed.**

- Giving every such timed row another id needs no look-up. But one instant would have two ids in two zones, and a file that an earlier release had loaded would double.
- Parting them in the command, as for data sets, misses twins in two daily files. It also cannot know which of the two an earlier release has stored, and a wrong guess stores one of them twice.
- The first version sat only in the comparison of a load. The test showed that a small unnamed file skips that, and is logged as a write.

**Cost.** A row with a date alone and no id takes two more look-ups, and 8 bytes of temporary file. Loading an old file again brings the row that was lost.

**Left.** `POST /v1/events` still takes the two for one, and so may two loads that run at once. A skipped time is parted from its twin only within one file. A client derives the id itself and may retract by it, so a write cannot get another id unasked. A row with no id that retracts or revises by content reaches the twin that has the shared id.

**Tests.** `DateAndEveningTest`, `SkippedTimesTest`.
