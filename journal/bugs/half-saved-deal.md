# A half-saved dealt load hid a corrected row's changed form

- **Found by** reading the design of [saving a dealt load](../saving-a-dealt-load.md), and by seed 3005 of the refresh model.
- **How it showed.** Site B had saved a renumbered row, site A still had the old one, and that was retracted. The repeat exited 0 and left the new form live. The other way round, a delta stopped at a row of an earlier delta that a new or lagging site only then got.
- **Cause.** Each site took "new to me" for "new to the source". That holds only while all sites have the same loads, and rows stay at their sites.
- **Fix.** The command tells each site which others have another load, and since which of its own generations. Rows born since then count as new against those sites' corrected rows. If the folder does not know the generation, as after a restore or a second half-saved load, all rows count. A corrected row that a delta still has is set only against the delta's own rows.
- **Not taken.** Counting all rows whenever sites differ. A plain repeat would then stop at any patient with two results of one code.
- **Cost.** Such a load is uploaded twice if a corrected row has left a site, and so is a dealt delta of a patient who has a corrected row.
- **Test.** `HalfSavedDealTest`.
