# Retiring a site in doubt gave its snapshots false bounds

- **Found by** a model reading the ledger, and shown on a cluster by one testing the operator's tools.
- **How it showed.** The ledger was rolled back while site b was down, and answers rightly had no upper bound. After `retire-site`, the same snapshot had a `maxCount` of 1 for a cohort of 5, and a false certain member.
- **Cause.** Doubt was only a present state. Retiring erased it, as if the site had been confirmed.
- **Fix.** `LastingDoubts` keeps the range of snapshots for each doubt that ends without a confirmation. The site stays unknown in them, and so does any site whose part waited on it, or whose parts the ledger did not know.
  It only ever marks sites as unknown, which can make no bound or member false.
- **Not taken.** Voiding those snapshots would break a pin that gave a complete answer over other sites.
- **Cost.** Those snapshots never get an upper bound. A retirement under 0.4.0 has left no trace, and is not mended.
- **Test.** `RecoveryTest.aSiteThatIsRetiredInDoubtStaysUnknownInTheSnapshotsOfThatTime`.
