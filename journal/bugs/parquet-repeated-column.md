# A Parquet file with two columns of one name gave the last

- **Found by** a model reviewing the code.
- **How it showed.** By reading: `value_as_number` beside `VALUE_AS_NUMBER` silently gave the second. The same header in CSV was refused.
- **Cause.** `ParquetRows` put each name into a map without looking.
- **Fix.** It marks the name as repeated, as `DelimitedRows` does, and refuses the file if that column is asked for.
- **Cost.** None.
- **Test.** `WholeInputTest`.
