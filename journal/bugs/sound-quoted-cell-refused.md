# A well-quoted cell of two lines stopped a data set

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** A list of allergies with as many commas as a row has was refused as a stray quote.
- **Cause.** The check only counted separators.
- **Fix.** `StrayQuotes` cuts the cell into the rows that it would be, and looks for a column in which one of them has a date or an id like the row outside. Only then is it refused: those bytes are the same as lost rows.
- **What failed.** Asking only for a digit in the cell still refused a note with a dose in it.
- **Cost.** None measured.
- **Test.** `WholeInputTest.aQuotedNoteIsNoSwallowedRow`.
