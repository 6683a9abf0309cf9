# The ledger kept pseudonyms that only a lost history had

- **Found by** a model testing the operator's tools, by reading.
- **How it showed.** A patient's only writes were given up with `accept-loss`. The name stayed in the ledger's directory after the last snapshot that needed it had expired. No answer was wrong.
- **Cause.** Only a site's erasure blanked a name, and the site no longer knew this one.
- **Fix.** Once the oldest snapshot and every pin have the site's present list of patients, the ledger blanks the names that only its earlier lists have. Gateways and the log's scrubbing learn of it as of any erasure. That also reaches the names of loads that 0.1.0 refused. Entries of earlier releases do none of this, so they replay as before.
- **Why no answer changes.** No snapshot that is left reads an earlier list. The present one may share its first ordinals with the last, and those names are the site's own, so they stay.
- **Cost.** The ledger reads the site's names once for each loss, while other commands wait, and takes one site a tick. That pause was not measured.
- **Tests.** `DirectoryTest.aNameThatOnlyALostHistoryHadGoesWithItsLastSnapshot` and `theNamesOfALostHistoryStayWhileASnapshotOrAPinHasIt`.
