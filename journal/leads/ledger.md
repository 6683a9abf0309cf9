# Leads on the ledger and its tools

All are from reading, unless they say otherwise.

## Open

- **Pseudonyms that only a lost history had stay in the directory.** The site no longer knows them, so it cannot erase them. They could be blanked once the last snapshot of that history expires. The same holds for a name that a site erased while the ledger had also forgotten a loss.
- **After a loss that the ledger forgot, snapshots of 0.1.0 are not renumbered.** If 0.1.0 once refused a load at that site, they answer incomplete for good. No answer is wrong.
- **A late copy of `rebuild/allow`** lets one ledger node lead without its witnesses for two minutes. It does harm only if the ledger is also rolled back in that time.
- **`accept-loss` on a ledger that has not heard the site since a rebuild** compares the replicas with that ledger's floor, which may be old, and so may say that nothing was lost.
- **A site is confirmed by any majority of its replicas after the ledger restarts.** If the ledger and one of those were both rolled back, and the other lagged, a write that only the silent third holds is missed. After a rebuild this is closed. Closing it here would make every restart of the ledger wait for each restarted site's dead replica.
- **Witnesses of a revocation are counted by today's `cluster.yaml`.** Adding several sites or gateways between a revocation and a rollback can give a majority that never saw it.
- **The record of an export made without the ledger waits in one replica's folder**, so one lost disk loses it.
- **If the one ledger node with data pauses just after `rebuild-ledger` has inspected it**, the empty ones may found a new ledger, and its history is set aside.
- **While a site is down, each release of one of its parts sorts all of its released parts again**, in the applying thread. Tens of thousands may delay other sites' writes.

## Ruled out

- **Readings that a ledger node answers from its own store**: directory pages, names and chunks. They never change but by erasure, and the node first checks that it holds all that the caller has seen.
- **A ledger backup from a node that lags.** The node commits an entry and applies it before the checkpoint is taken.
- **A repeated `archive-audit`.** The request names the archive's last entry and hash, and one that is known changes nothing.
