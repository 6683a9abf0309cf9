# Damage in the ledger store's manifest went into backups

**Found by** a model testing the fix for [sealed damage](ledger-damage-sealed.md).

**How it showed.** One flipped bit gave a backup with 200, from which no rebuild ever finished.

**Cause.** `StoreCheck` read only table and blob files.

**Fix.** `ManifestCheck` verifies the checksum of each record in every checkpoint's manifest.

**Cost.** The manifest is read once more, by code that knows RocksDB's record format. Not measured.

**Test.** `StoreCheckTest.aFlippedBitAnywhereInTheManifestIsFound`.

**Also.** The first fix opened the checkpoint. On some flipped bits `RocksDB.openReadOnly` never returned, and kept a core busy. The daily digest still opens a store unchecked.
