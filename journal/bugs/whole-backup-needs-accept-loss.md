# A backup with every acknowledged write needed `accept-loss`, which broke pins

**Found by** a model testing the operator's tools.

**How it showed.** A site with no write since its backup stayed missing after a restore, if snapshots had expired meanwhile.

**Cause.** The site logged the expiry and reported that entry, so its floor moved with no write.

**Fix.** A site reports up to its last entry that is not an expiry, and its checkpoint keeps that place.

**Cost.** Two more fields in `site.state`.

**Test.** `RestoredSiteTest.aBackupWithEveryWriteServesByItselfThoughSnapshotsHaveExpiredSince`.

**Also.** An upgrade, an erasure or a rebuild of the ledger still moves the floor, so the manual asks for a new backup after each.
