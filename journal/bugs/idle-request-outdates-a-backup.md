# A request that changes nothing makes a backup too old to serve by itself (open)

- **Found by** a model testing the core.
- **How it shows.** After a backup, a saved write is sent again, or a write gets 409. The site's disks are lost, and the restored site stays missing though it has every event. After `accept-loss` its counts are right, but a snapshot that was pinned after the request lacks the site for good.
- **Cause.** Such a request is judged in the log like any other, and the ledger covers its entry, which raises the site's floor. Only expiry is spared (`Contents.reportable`). By reading, the entry that settles a cross-site correction does the same, if it comes just after the backup.
- **Why it stays.** It was read through, and no fix was built. Sparing a 409 is easy, but leaves the commoner repeat. A repeat would have to be acknowledged under the version of the last entry that changed anything. "No row stored" does not show that, since a repeat can add a holder's row or number a patient, and a replica may reload its state between judging and covering. A mistake there would acknowledge a write that no snapshot has, which is far worse than this, and no tester was left to check it.
- **Test.** `RestoredSiteTest.aRequestThatChangesNothingLeavesABackupEnough` is expected to fail.
