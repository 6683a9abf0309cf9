# Parquet's text ignored `--decimal comma`

- **Found by** a model testing the clients and readers.
- **How it showed.** `4,100` was 4100.
- **Cause.** Every cell was read with a point, which is right only for typed numbers.
- **Fix.** Text cells are read as in a file with commas, so the ambiguous ones are refused without the option.
- **Cost.** The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md).
- **Test.** The case `parquet-decimal-text`.
