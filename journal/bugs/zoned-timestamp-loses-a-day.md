# A dose at 20:00 in New York moved 24 hours back

- **Found by** a model testing input formats.
- **How it showed.** A Parquet timestamp with a zone that fell on 00:00 UTC lost its time and took the date column, so it came before that morning's test.
- **Cause.** Every instant was spelled with `Z`, and any midnight counted as an unknown time of day, on whichever date it lay.
- **Fix.** A midnight is a date alone only on the row's own date. With no date column it goes by the column's zone, which `ArrowZones` reads from the Arrow schema in the footer, and which also gives the local date.
- **Cost.** One more library, Arrow's schema classes. A zone that only pandas' own metadata names is not read. The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md).
- **Test.** The case `zoned-midnight`.
- **What failed.** A first rule also dropped the midnight in `--zone` for a row whose date cell is empty, which `DatesTest` caught.
