# An event file's `#REF!` was a patient

**Found by** a model testing the clients and connectors.

**How it showed.** Two people whose ids had become `#REF!`, or a rounded double, were one.

**Cause.** Event files had a narrower check than data sets, and long cells skipped even that.

**Fix.** `WrittenIds.isSpoilt` checks ids, patients and visits. `export` marks such text as literal, so a stored one still loads back.

**Cost.** Such files are refused. `7.0` and `1e+05` are still stored as written.

**Test.** `EventFileTest.idsThatWereSpoiltAreRefusedUnlessAnExportWroteThem`.
