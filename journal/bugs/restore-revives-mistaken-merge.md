# A restore brought a mistaken merge back, and an erasure followed it

- **Found by** a model testing the operator's tools.
- **How it showed.** A backup had `ann` merged into `bob`. A later load parted them, and `bob` was erased. After a restore and a reload `ann` was hidden, her rows had left an older snapshot, and her correction was gone.
- **Cause.** The ledger's copy forgot partings, so the restored merge counted as sure.
- **Fix.** The ledger keeps the partings from before a loss. A site asks for them before it erases, and follows none of those merges. The survivor's earlier withdrawal is not carried to the record. A new one is, and an erasure then names the record.
- **Still open.** The backup files `ann`'s correction under `bob`, so it goes with his events, and the reload brings the source's value back. Putting his erasure off would hold up every other at the site. Send the correction again.
- **Cost.** The ledger keeps two hashes for each parting. An erasure at a site with merges makes one more call.
- **Tests.** `WithdrawnMergesTest.anErasureFollowsNoMistakenMergeThatARestoreBroughtBack`, and the marked one after it.
