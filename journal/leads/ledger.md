# Leads on the ledger and its tools

All are from reading, unless they say otherwise.

## Open

- **Pseudonyms that only a lost history had stay in the directory.** The site no longer knows them, so it cannot erase them. They could be blanked once the last snapshot of that history expires. The same holds for a name that a site erased while the ledger had also forgotten a loss.
- **After a loss that the ledger forgot, snapshots of 0.1.0 are not renumbered.** If 0.1.0 once refused a load at that site, they answer incomplete for good. No answer is wrong.
- **A late copy of `rebuild/allow`** lets one ledger node lead without its witnesses for two minutes. It does harm only if the ledger is also rolled back in that time.
- **`accept-loss` on a ledger that has not heard the site since a rebuild** compares the replicas with that ledger's floor, which may be old, and so may say that nothing was lost.
- **A site is confirmed by any majority of its replicas after the ledger restarts.** If the ledger and one of those were both rolled back, and the other lagged, a write that only the silent third holds is missed. After a rebuild this is closed. Closing it here would make every restart of the ledger wait for each restarted site's dead replica.
- **Witnesses of a revocation are counted by today's `cluster.yaml`.** Adding several sites or gateways between a revocation and a rollback can give a majority that never saw it.
- **The list of tokens is capped at 1 MiB and never shrinks.** A tester fitted 8,400. Names must stay unique for the audit trail, but nodes need not be sent the expired ones.
- **`audit --since` stops at the first page with no entry in time.** With `--act` or `--who`, one late entry from a cut-off replica can make such a page, and hide entries with lower numbers.
- **The record of an export made without the ledger waits in one replica's folder**, so one lost disk loses it.
- **`archive-audit` with a date in the future** can delete a long query's text between its storing and its entry, if an archived entry had the same text. Later archives would then fail.
- **If the one ledger node with data pauses just after `rebuild-ledger` has inspected it**, the empty ones may found a new ledger, and its history is set aside.
- **A retired or moved node's certificate stays valid**, and `bundle --revoke` cannot name a node that has left `cluster.yaml`.
- **While a site is down, each release of one of its parts sorts all of its released parts again**, in the applying thread. Tens of thousands may delay other sites' writes.

## Ruled out

- **Readings that a ledger node answers from its own store**: directory pages, names and chunks. They never change but by erasure, and the node first checks that it holds all that the caller has seen.
- **A ledger backup from a node that lags.** The node commits an entry and applies it before the checkpoint is taken.
- **A repeated `archive-audit`.** The request names the archive's last entry and hash, and one that is known changes nothing.
