# A correction loaded with `--zone` moved its row a day back

**Found by** a model testing the clients and connectors.

**How it showed.** A date alone that a load had put after the evening before was exported, corrected, and loaded with the site's zone. Its date became that of the evening.

**Cause.** It is exported as a time in UTC, whose local date follows the zone. The export's mark said that it was a date alone only after that.

**Fix.** The reader of event files takes a time that the mark names in UTC.

**What else was weighed.** Exporting `+00:00` would leave the exports that people already have wrong.

**Cost.** None.

**Test.** `EventFileTest.aMovedDateAloneKeepsItsDateInAnyZone`.
