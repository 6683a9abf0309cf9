# An illness that abated in 2010 was a diagnosis of 2024

**Found by** a model testing the clients and connectors.

**How it showed.** It had no onset and was recorded in 2024, so it followed a drug of that year.

**Cause.** The record's date, or the visit's, came before the end even where it was later. The end was then moved up to it.

**Fix.** `SoundDates` takes the end if that is earlier, in every format, also where an age gives it.

**Cost.** None.

**Test.** An example in `fhir-rules.txt`.
