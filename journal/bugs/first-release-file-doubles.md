# An event file of 0.1.0 with ends or tags and no ids doubled when it was sent again

- **Found by** a model comparing [the documents of 0.2.0](../disagreements.md).
- **How it showed.** The load exited 0 and stored each row beside its old copy. A retracted row came back, and a higher revision or a retraction missed the old copy.
- **Cause.** 0.1.0 passed over `end`, `tags`, `visit_key` and `row_codes`, and since 0.2.0 they enter a derived id.
- **Fix.** The command also sends the id of such a row without them. A site that 0.1.0 ran looks it up (`FormerSpellings`), and the row then fares as one with an id does: a higher revision or a retraction takes the old id, and revision 1 stops the load and says what to send. So does a revision of a row that the site has both ways.
- **Why it stops.** The same stored event comes of a bare write, and the row may be another event, or the mended form of a retracted one. Passing over the row would then lose it, and storing it would otherwise double or revive one. Retracting the old copy would also make a later retraction of its id do nothing.
- **Cost.** The command parses and hashes such a row twice, and sends one more id. A site that 0.1.0 ran takes one more log entry, and a look-up for each row. It also stops at a new row that equals a later bare write in all else.
- **Test.** The three tests of `SpelledByEarlierReleasesTest` from `aRowThatTheFirstReleaseMayHaveStoredBareIsNotDoubled` on. It was also seen on a cluster that 0.1.0 had loaded.
