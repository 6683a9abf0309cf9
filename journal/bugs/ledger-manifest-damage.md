# Damage in the ledger store's manifest went into backups

**Found by** a model testing the fix for [sealed damage](ledger-damage-sealed.md).

**How it showed.** One flipped bit gave a backup with 200, from which no rebuild ever finished.

**Cause.** `StoreCheck` read only table and blob files.

**Fix.** It opens every checkpoint, which checks the manifest, and requires that this lists every table.

**Cost.** One read-only opening for each checkpoint. Not measured.

**Test.** `StoreCheckTest.aFlippedBitInTheManifestIsFoundOrChangesNothing`.
