# A restore forgot `--ids local`

- **Found by** models testing the loaders and the operator's tools.
- **How it showed.** A site was restored from before a source's first load. The next delta or event file went in under bare ids, joined strangers at another site, and showed a withdrawn patient.
- **Cause.** Only the site remembered the choice.
- **Fix.** `RememberedIds` also keeps it in the loading folder, for data sets and event files alike. A site that never had the source gets the folder's choice. If the two disagree, the load needs `--ids`.
- **Cost.** One small file for each source. If the site is restored and the folder is lost too, or cannot be written, nobody remembers.
- **What was weighed.** The kept rows had noted the prefix, but event files keep none, and `unload` deletes them. That note now serves only for folders of 0.4.0.
- **Test.** `LoadAfterLossTest`.
