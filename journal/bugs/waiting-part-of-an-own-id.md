# A waiting part missed a row of an event file with its own ids

- **Found by** `IdentityModelTest`, seeds 2000, 2007 and 2091.
- **How it showed.** A refresh renumbered a row whose move to another site waited, so it was then at both. If it refiled the row, the stop came a month late.
- **Cause.** A load looked only for waiting ids of a data set's form.
- **Fix.** It looks for all that it may remove, also with `--instead-of`.
- **Cost.** One more scan of the revised rows in such loads.
- **Test.** `IdentityFindsTest.aWaitingPartHoldsUpAChangeOfItsRowInAFileWithIds`.
