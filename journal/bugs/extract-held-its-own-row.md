# `--replace` kept a revision that the extract lacked

**Found by** a model testing the clients and connectors of 0.6.0.

**How it showed.** After extracts with the revisions 3, 2 and 1 of one id, the site had revision 2. With extracts that list every revision, A, B, B, A left B's retraction in force, and the event was lost.

**Cause.** An extract with a lower revision than the stored one leaves a holder's row, in case another holder takes the higher one over. At the next load that row made the source a "second holder" of the very row that it was dropping.

**Fix.** A load that replaces a source of event files hands nothing over to that source. Loading the extract once more mends a site that has such a row.

**Cost.** None.

**Test.** `TwoHoldersTest.anExtractIsNoSecondHolderOfWhatItDrops`.
