# An export with `_until` passed for a whole one

- **Found by** a model testing the readers of files.
- **How it showed.** `--replace` removed the 30 of 100 patients whose resources were newer, with exit 0.
- **Cause.** `ExportFilters` lacked that parameter.
- **Fix.** It has it, and two of servers' own, `_till` and `_typePostFetchFilterUrl`. The first of those is from memory. Taking every unknown parameter for a filter would stop each export with a new `_container`.
- **Cost.** A whole export with a new `_until` stops each time.
- **Test.** `PartForWholeTest.anExportStopsIfItsFilterIsNotThatOfWhatItReplaces`.
