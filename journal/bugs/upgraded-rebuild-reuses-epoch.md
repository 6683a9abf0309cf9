# A ledger that 0.2.0 had rebuilt could take the same epoch again

**Found by** a model testing the fix for [reused epochs](rebuild-reuses-epoch.md).

**How it showed.** After the upgrade, a rebuild with the sites down made versions go back.

**Cause.** Only a rebuild by this release wrote `ledger-epoch`.

**Fix.** `up` of a whole cluster notes the ledger's epoch too.

**Cost.** None known. A cluster that is only ever started host by host gets no record, and must have a site running for a rebuild.

**Test.** `RebuildLedgerTest.aStartNotesTheEpochOfARebuildThatLeftNoRecord`.
