# `--replace` took a filtered export for a whole one

- **Found by** a model testing the loaders.
- **How it showed.** An export of `Group/7`, or with `_typeFilter`, removed 4 of 10 patients.
- **Cause.** Only `_since` counted as a sign of a part.
- **Fix.** The folder notes a hash of the filter by which each type's resources came (`ExportFilters`). A filtered export that replaces others stops, unless all of them had its filter.
- **Cost.** A filtered source of 0.4.0 stops once, if its next `--replace` removes anything. A filter that no manifest shows stays unseen.
- **What was weighed.** Stopping at every filter would stop a group's export each month. So would comparing whole requests, which may name a new container. Comparing with the last export alone fails once a group's delta follows a whole export. An export with no filter is whole, and never stops for this.
- **Test.** `PartForWholeTest.anExportStopsIfItsFilterIsNotThatOfWhatItReplaces`.
