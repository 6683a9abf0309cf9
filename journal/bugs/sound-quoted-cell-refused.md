# A well-quoted cell of two lines stopped a data set

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** A list of allergies with as many commas as a row has was refused as a stray quote.
- **Cause.** The check only counted separators.
- **Fix.** The cell must also hold a digit, as any swallowed row would. Such a cell with a digit is still refused, since it cannot be told from lost rows.
- **Cost.** None measured.
- **Test.** `WholeInputTest.aQuotedListOfWordsIsNoSwallowedRow`.
