# A ledger that had gone back believed a restored site

- **Found by** a model reading the ledger, and shown on a cluster by one testing the operator's tools.
- **How it showed.** A site and the ledger were both restored from backups. The site served by itself without its later write, `status` said that all was well, and `accept-loss` that nothing was lost. With the ledger rolled back instead, a plain `accept-loss` brought a withdrawn patient back.
- **Cause.** A ledger in doubt takes a site's word for how far it had got. A restored site cannot give that word, and nothing said that it was restored.
- **Fix.** `restore` leaves a mark with a random id, before the data. The replica shows it whenever it asks for its floor, which it must do before its group can form, and in its testimony. It drops the mark once it holds a floor that the ledger is sure of.
  A ledger that is shown a mark while it is not sure records that. The site is then neither confirmed nor heard until `accept-loss`, even across a rebuild. While withdrawals are in doubt too, that needs `--lose-withdrawals`. The accepted id is kept, so a late call does not start the wait again.
  This only adds a wait, and ends it only by an audited act.
- **Not taken.** A flag in the site's log needs a new entry before the group has a leader. Telling a restore from the lack of the ledger's marks would take new and emptied replicas for restored ones.
- **Cost.** A whole backup waits too, if the ledger has restarted or was rebuilt since the site was last heard. A site whose volumes were put back by hand has no mark, and looks as after a power cut.
- **What failed.** At first `up` waited out its whole timeout for such a site, and the demand for `--lose-withdrawals` was a 503, which the command retried for a minute.
- **Test.** `RolledBackWithdrawalTest`, and `RestoredSiteTest.afterARebuildARestoredSiteWaitsForAnAdmin`.
