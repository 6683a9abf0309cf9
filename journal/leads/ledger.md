# Leads on the ledger and its tools

All are from reading, unless they say otherwise.

## Open

- **Pseudonyms that only a lost history had stay in the directory.** The site no longer knows them, so it cannot erase them. They could be blanked once the last snapshot of that history expires. The same holds for a name that a site erased while the ledger had also forgotten a loss.
- **After a loss that 0.2.0 accepted and the ledger forgot, snapshots of 0.1.0 are not renumbered.** If 0.1.0 once refused a load at that site, they answer incomplete for good. No answer is wrong.
- **Sites that witness a revocation can all leave again.** If they were added after the point that the ledger is rolled back to, and have left `cluster.yaml` too, the others may vouch for the token.
- **The record of an export made without the ledger waits in one replica's folder**, so one lost disk loses it.
- **While a site is down, each release of one of its parts sorts all of its released parts again**, in the applying thread. Tens of thousands may delay other sites' writes.

## Ruled out

- **A site is confirmed by any majority of its replicas after the ledger restarts.** A write is missed only if most ledger nodes were rolled back, and so was one of the two replicas that held it, while the other is silent. That is two majorities lost. No running node can tell it from a power cut that one replica did not survive, after which the site must serve.
- **`accept-loss` after a rebuild may say that nothing was lost.** If the site and the ledger both lost their disks, nobody knows of the later writes, and the site serves by itself. A loss that only the ledger forgot is [no longer accepted twice](../bugs/forgotten-loss-breaks-kept-pin.md).
- **A forgotten retirement and cohorts.** The site is back in new snapshots, which name it, and is missing from their answers if it is gone. For tokens, see [the witnesses](../bugs/retirement-shifts-the-witnesses.md).
- **Readings that a ledger node answers from its own store**: directory pages, names and chunks. They never change but by erasure, and the node first checks that it holds all that the caller has seen.
- **A ledger backup from a node that lags.** The node commits an entry and applies it before the checkpoint is taken.
- **A repeated `archive-audit`.** The request names the archive's last entry and hash, and one that is known changes nothing.
