# Damage at one ledger node was sealed into its backups and copied to its peers

**Found by** a model testing disk faults.

**How it showed.** One flipped bit in a table file that no checkpoint had yet. The backup got 200, and a rebuild from it stopped all three nodes. Replacing the other nodes' disks, one at a time, did the same.

**Cause.** A checkpoint takes its own checksum of whatever a new file holds, and RocksDB's checkpoint only links files. Every later check compared the damage with itself. Sites had been cured of this, and the ledger had not.

**Fix.** `StoreCheck` reads each new file against RocksDB's own checksums before the checkpoint is sealed. Damage, also when the daily digest meets it, makes the node rebuild itself. An I/O error is not taken for damage.

**Cost.** Each table file is read once more, on the checkpointer's thread. RocksDB's Java API cannot check one blob file, so a new one costs a scan of the whole store, and so does the first checkpoint after a start. Not measured.

**Test.** `DamagedStoreTest` and `StoreCheckTest`.

**Also.** The first test flipped a bit in a file that was sealed already, and passed without the fix: a backup does check those. A backup that an earlier release made is not checked for such damage before it is restored.
