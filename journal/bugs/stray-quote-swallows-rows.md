# Two bare quotes in a table swallowed the rows between them

- **Found by** a model testing the clients and readers.
- **How it showed.** 1,000 rows were read as 3, with exit 0.
- **Cause.** Only event files had the check.
- **Fix.** `DelimitedRows` has it, for every table and line ending.
- **Cost.** Not measured. Parts with no quote are not looked at.
- **Test.** `WholeInputTest`.
