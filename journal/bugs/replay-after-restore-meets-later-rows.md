# After a restore, corrections that were sent again met later rows

- **Found by** models testing the loaders and the operator's tools.
- **How it showed.** Loads and corrections since the backup were sent again in order, as the manual said. A corrected birth overwrote a death, a correction missed a merge, and after `add-site` a retraction missed its row.
- **Cause.** The loading folder has only a source's newest rows. It took a restored site for one that had failed to save its share, and sent them all. The first repeated load so jumped to the end, and the corrections met rows that they were not made for.
- **Fix.** `KeptSource` tells the two apart: a site has *lost* a load if it lacks one that it had acknowledged, or is at an older generation than the folder saw. Such a load stops. A whole `--replace` at one site does not, since it owes nothing to the kept rows, and the replay can go on from it.
- **Cost.** One stop for each source after a restore. The exact replay needs a whole extract; without one, corrections are made anew.
- **What was weighed.** Keeping every earlier state in the folder would give the exact replay, but would keep rows that a `--replace` must remove. Healing unasked when the site's corrections look the same fails for a later revision of one id, and for a lost `--instead-of`. A dealt whole extract stops too, since a new site changes where rows go.
- **Test.** `LoadAfterLossTest`.
