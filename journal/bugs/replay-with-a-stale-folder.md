# A FHIR replay got no stop if the folder was as old as the backup

- **Found by** a model testing the operator's tools.
- **How it showed.** A site and `D/sources` were put back from one night's backups. The newest whole export loaded with no stop, and a corrected birth that was sent again overwrote a death.
- **Cause.** The fix in [replay-without-its-folder.md](replay-without-its-folder.md) took a folder that agrees with a restored site for proof that no load was lost.
- **Fix.** After an accepted loss, a FHIR or dealt source's first load stops. It goes on only if a site of the deal that has lost nothing has the same load, and the folder knows it.
- **Cost.** A FHIR source that lost no load stops once too, since nothing tells the two apart. So does one whose site accepted a loss under an earlier release.
- **Test.** `LoadAfterLossTest.aReplayStopsThoughTheFolderIsAsOldAsTheBackup`.
