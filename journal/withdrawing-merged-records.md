# Withdrawing merged records

A withdrawal names an id, and a FHIR merge joins ids. Testers showed the gap in both orders, for hiding and for erasing.

The first proposal was a check at the site, which has a load's merges and the list of withdrawals. It fails twice. A site's list is sealed, so it cannot tell who is hidden. And most withdrawals come after the merge, when no load is running: nobody but the loading folder remembered a merge.

| Option | Outcome |
| --- | --- |
| The command checks each load against a gateway's list | Not built. It misses every withdrawal that follows a merge. |
| Find merges from the `record` tags of stored events | Not built. It takes a scan, and a server that rewrites resources leaves no tag. |
| The ledger keeps the merges | Not built. It would work while a site is down, but loads would commit in two groups, and a rebuilt ledger would need them handed back. |
| A load hides the other record by itself | Not built. A `write` token could hide anybody, and a mistaken merge would hide a stranger unseen. |
| Sites keep merges, and the ledger asks for them | Chosen. |

**Sites keep each merge** as hashes, in the entry that saves its load. It goes only when a load parts the records.

**A load stops at a new merge** unless both records are visible, both hidden or both erased. One that the site has never stops a load, so `--yes` is needed once, and no folder has to remember it.

**The ledger carries a withdrawal over.** It asks the sites for all merges, so that they learn nothing of who withdrew, and hides the other records under the same ballot. An undo shows just those with the same ballot, so it does not show a record that had withdrawn by itself before the merge. [One that did so afterwards is shown](bugs/undo-shows-other-withdrawal.md).

**The two cannot miss each other.** A withdrawal hides first, and then asks for merges, those of staged loads too. A load is staged first, and then compares again.

**An erasure is not carried over,** since a merge can be mistaken. The site only takes from older versions the rows that the merging source no longer has under the old id.

## What it costs

Each withdrawal takes one more entry in every site's log, and moves 38 bytes for each merge. It waits up to 3 s for a site that is silent. A site can now test whether a pseudonym is hidden.

A site that cannot be asked hands its merges in once it has a leader again. Until then the other record shows.
