# An event file did not find what a release stored from the same text

- **Found by** a model testing the fix of [padded writes](padded-write-doubled.md).
- **How it showed.** The same file doubled its events, and a file's retraction exited 0 and retracted nothing.
- **Cause.** The command normalizes the text, and the site looked for no other id.
- **Fix.** The command reads such a row by the earlier releases' rules too, as a write is read (`FormerReadings`), and sends those ids before it. `FormerSpellings` then treats both alike: the id with the highest revision counts, and lower revisions under the others are retracted.
- **What failed.** At first the site guessed the old text by taking the accents apart. That missed padding, and could not tell a retraction of both copies from that of one exported row.
- **Cost.** A file with such text takes one more log entry, and a look-up for each id of such a row. Composed text costs nothing.
- **Test.** `SpelledByEarlierReleasesTest.aFileRetractsEverySpellingOfItsIds` and `anEventWithADerivedIdIsNeitherDoubledNorTakenForADataSets`, and `WritePathTest.theHighestRevisionUnderAnySpellingOfAnIdCounts`.
