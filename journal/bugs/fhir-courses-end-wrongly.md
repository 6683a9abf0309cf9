# FHIR drug courses ended weeks early, or months late

**Found by** a model testing the clients and connectors.

**How it showed.** A taper ended with its first step. Twelve Monday tablets lasted twelve days. A dispense of 30 days lasted its order's year.

**Cause.** Any stated end outranked every length, and `dayOfWeek` was not counted.

**Fix.** `Course.endByLength` weighs ends and lengths in one place. Steps are walked by their sequence, weekdays limit the doses, and a dispense ends with its own supply or quantity unless its instructions end earlier. The manual had put `boundsPeriod` first, and was mended.

**Cost.** None.

**Test.** An example in `fhir-rules.txt`.
