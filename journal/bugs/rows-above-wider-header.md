# Rows above a wider header were dropped as a title

- **Found by** a model testing the clients and readers.
- **How it showed.** `cat` of two files with different columns saved only the second.
- **Cause.** The widest of the opening lines is the header, and only a line with as many cells counted as a row.
- **Fix.** A line above it that is mostly the same column names, with a line after it, stops the load.
- **Cost.** None.
- **Test.** `WholeInputTest`.
