# After two merges, the hospital's next revision did nothing

- **Found by** a model testing the clients and loaders.
- **How it showed.** A merge and its undoing raised a correction from revision 2 to 4. Its retraction at revision 3 got 200.
- **Cause.** A lower revision passes for a late copy.
- **Fix.** The site remembers which revisions merges have used (`SkippedRevisions`), and refuses those as a conflict that names the present one.
- **Cost.** One more row for each moved correction. An export made between two moves is a conflict too.
- **Test.** `FhirRefreshTest.anUndoneMergeGivesTheEventsBack`.
