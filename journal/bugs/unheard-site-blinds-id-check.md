# After the ledger restarted, a load joined strangers with a silent site's patients

- **Found by** a model testing the operator's tools.
- **How it showed.** Site a had persons 1 to 30, and was down while the ledger restarted or was rebuilt. Site b then loaded its own 1 to 30 with exit 0. Once a was back, a complete answer had 30 patients where the truth was 0.
- **Cause.** A snapshot's directory leaves out a site whose version is unknown. The check of shared ids said "no clash" where it could not tell.
- **Fix.** While another site is unknown, every name in the directory that the loading site lacks counts as that site's. That keeps the check of letter case. A rebuilt ledger may not have the names at all, so ten new plain numbers also stop the load until it gives `--ids`.
- **Rejected.** Refusing every load with 503 until the site is back. One dead hospital would then stop the others' loads, though nearly all have said whose their ids are.
- **Cost.** One stop, in that state, for a source that has never given `--ids`.
- **Mended later.** A rebuilt ledger may lack a silent site's names, so another letter case cannot be seen either. Until that site reports, ten new ids with letters stop a data set that has never given `--ids`.
- **Left.** Nothing that runs has those names, so no check can tell a right spelling from a wrong one. A load that says `--ids network`, or an event file, is taken at its word, as a write is. `status` notes a clash once the site is back, and answers are incomplete until then.
- **Test.** `UnheardSiteIdsTest`.
