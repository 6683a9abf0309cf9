# An event file did not find what 0.1.0 stored with accents apart

**Mended where the site has one copy. Open for two, and for padded ids.**

- **Found by** a model testing the fix of [padded writes](padded-write-doubled.md).
- **How it showed.** The same file doubled its events, and a file's retraction exited 0 and retracted nothing.
- **Cause.** The command composes the text, and the site looked for no other spelling.
- **Fix.** The site also reads a file's event with its accents apart (NFD), deriving its id anew, and takes that id if it has only that one.
- **Still open.** The site does not see the text as written, so it cannot guess padding or a mix of spellings. Nor does it retract both of two copies: someone who removes a double by its exported row would lose the event. A fix needs the written text in the event stream, which was not tried.
- **Cost.** A file with accents takes one more log entry, and up to two look-ups for each row that has some. A million rows that all have one loaded in 7.6 and 7.7 s, against 5.1 and 3.7 s with none, on a busy machine.
- **Test.** `WritePathTest.aFileFindsWhatWasStoredWithItsAccentsApart`. `aFileRetractsTheCopiesOfBothEarlierReleases` is marked as a known bug.
