# Bounds were untrue after a rollback of the ledger that only a stopped site had seen

- **Found by** a model reviewing the ledger, and shown on a cluster.
- **How it showed.** Site b acknowledged writes and stopped, and all of the ledger's disks went back. Answers without b then had `certainCount` 1 where the truth was 0, and `maxCount` 0 where it was 3.
- **Causes.** An unconfirmed site was missing, but the gateway still trusted the ledger's list of its patients. And b had completed a correction, whose part at site c seemed to wait, so a retracted event counted. Both were guarded against only after a rebuild.
- **Fix.** A snapshot that is handed out marks as unknown each site in doubt, and each site with a part that waits on one (`CutInDoubt`). The answer then has no upper bound, and only matches that no site could undo are certain.
- **A third way in,** found by reading. Site c may stop between the ledger's taking its part and hearing so. It is then rightly confirmed, and the ledger knows of no part until c reports again. So a replica with a waiting part now testifies how far its log goes, and its site is unknown until it has reported that far. No cluster test reaches that moment.
- **Not taken.** Storing the marks in the snapshot would give it 410 once the site is back, after every plain restart of the ledger. Leaving c unconfirmed until b is back would let one dead site stop another's writes.
- **What followed.** Every client took a missing bound for the end of waiting. Answers now say `canBeFinished`, and all go by that.
- **Cost.** After most ledger nodes restart, a site that is down costs answers their upper bound, and the sites that have a correction waiting on it. The ledger's formats are at version 4.
- **What was left.** Retiring a site that was still unconfirmed ended the doubt, and gave its snapshots bounds. That is [mended](retirement-gives-false-bound.md).
- **Why the checker had missed it.** In its losses of the ledger every site or gateway had seen a lost entry, so the loss was known at once. It also excused an upper bound until the rebuild. The new fault `ledger-unseen` leaves one witness, and keeps it down. On 0.3.0, seed 11 gave 285 answers with an upper bound, and 155 that counted on a site without its completed part.
- **A false alarm of the checker.** It reported such snapshots for holding a later write without b's forgotten one. No answer on them shows b, and the rebuild makes them void, so that rule now passes over a site which every answer on the snapshot missed.
- **Another,** on seed 12 with only kills, power cuts and pauses. The ledger restarted while two of three sites were down, and refused issued tokens for a second, as the manual says. The judge had no excuse for that, and has one now.
- **Tests.** `RecoveryTest.aSiteWhosePartWaitsOnAnUnconfirmedOneIsUnknownToo` and the two beside it, `MissingSiteTest`, and the stand-in gateway of the Python and R tests.
