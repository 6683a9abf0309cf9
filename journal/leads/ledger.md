# Leads on the ledger and its tools

All are from reading, unless they say otherwise.

## Ruled out

- **A ledger that is founded anew gives gateways snapshots with every version 0, until its rebuild.** A tester saw one. Such a ledger answers only after a review has put every configured site in doubt, and a site that has reported to another ledger stays so. The answers name those sites missing, have no upper bound, and are void afterwards, which breaks no promise. Refusing a gateway that knows another ledger would not cover a new gateway, and would lock out one that had met a ledger founded by mistake.
- **`accept-loss` may pass over replicas that were added after the ledger's backup**, if they leave `cluster.yaml` before the rebuild and the site's other disks are lost. Then no configured node and no file that is left names them. Any that is still configured is asked.
- **RocksDB and a passing read error.** Only its code `Corruption` is taken for damage (`StoreDamage`). The one caller that took any failure for it is [mended](../bugs/read-error-costs-the-vote.md). No read of RocksDB was made to fail.
- **A site is confirmed by any majority of its replicas after the ledger restarts.** A write is missed only if most ledger nodes were rolled back, and so was one of the two replicas that held it, while the other is silent. That is two majorities lost. No running node can tell it from a power cut that one replica did not survive, after which the site must serve.
- **`accept-loss` after a rebuild may say that nothing was lost.** If the site and the ledger both lost their disks, nobody knows of the later writes, and the site serves by itself. A loss that only the ledger forgot is [no longer accepted twice](../bugs/forgotten-loss-breaks-kept-pin.md).
- **A forgotten retirement and cohorts.** The site is back in new snapshots, which name it, and is missing from their answers if it is gone. For tokens, see [the witnesses](../bugs/retirement-shifts-the-witnesses.md).
- **Readings that a ledger node answers from its own store**: directory pages, names and chunks. They never change but by erasure, and the node first checks that it holds all that the caller has seen.
- **A ledger backup from a node that lags.** The node commits an entry and applies it before the checkpoint is taken.
- **A repeated `archive-audit`.** The request names the archive's last entry and hash, and one that is known changes nothing.
- **A ledger cut from four or five nodes to two.** The two elect nobody and name the others (`ResizedGroupTest.twoThatStayOfFourOrFiveElectNobody`).
- **A backup that is restored beside removed replicas that still run.** The site then has two leaders, but a write counts only once the ledger has moved from a base in the writer's own log. So one history gets every acknowledgment, and the other is set aside. Only the old replicas were seen to win.
- **A decision that is matched by its stamp alone, after `accept-loss`.** The ledger forgets a site's parts at the loss. A model ran 12 old decisions, 14 new parts and a rebuild under traffic, and none was decided wrongly.
- **While a site is down, each release of one of its parts sorts all of its released parts again**, in the applying thread. On a busy cluster of three sites, 30,000 such parts were released in 2 minutes. A third site's writes took 38 to 47 ms at the median and at most 190, against 36 to 56 and 330 before, and no query took over 330 ms. It is slowness that grows with the parts, and no hang. More were not tried.
- **A load that is adopted twice.** A deposed leader refuses late proposals, and a load that is sent again has new segment names.

## Settled

Each has its file in `journal/bugs`.

| Lead | File |
| --- | --- |
| The witnesses of a revocation can all leave | `witness-of-a-revocation-retires.md` |
| The record of an export without the ledger is on one disk | `late-audit-on-one-disk.md` |
| An export just after a site shrinks | `export-after-a-cut.md` |
| A ledger backup brings back erased patients | `erased-names-in-restored-snapshot.md` |
| Renumbering after two losses | `second-loss-breaks-old-pin.md` |
| An early withdrawal of 0.1.0 | `rebuild-undoes-old-withdrawal.md` |
| `accept-loss` goes by position, or by a replica that replays | `abandoned-backup-wins.md`, `accept-loss-during-replay.md` |
| A site that has not started | `laid-out-site-stops-answers.md`, which stays open |
| Pseudonyms that only a lost history had | `pseudonyms-of-a-lost-history.md` |
| Witnesses were counted without their seats | `witnesses-counted-without-seats.md`, `revoked-token-reads-status.md` |
| `accept-loss` and removed replicas | `accept-loss-forgets-removed-replicas.md`, `seats-that-are-long-gone.md` |
| A forgotten loss of 0.2.0 | `forgotten-loss-of-0.2.0.md`, which stays open |
| A replica that names no seats | `starting-replica-names-no-seats.md` |
| Names are blanked under a query | `names-blanked-under-a-query.md` |
| A retired site that is still configured | `retired-site-vouches.md` |
| `status` after a retirement | `status-misses-a-retired-site.md` |
