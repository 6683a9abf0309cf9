# Withdrawing merged records

A withdrawal names an id, and a FHIR merge joins ids. Testers showed the gap in both orders, for hiding and for erasing.

The first proposal was a check at the site, which has a load's merges and the list of withdrawals. It fails twice. A site's list is sealed, so it cannot tell who is hidden. And most withdrawals come after the merge, when no load is running: nobody but the loading folder remembered a merge.

| Option | Outcome |
| --- | --- |
| The command checks each load against a gateway's list | Not built. It misses every withdrawal that follows a merge. |
| Find merges from the `record` tags of stored events | Not built. It takes a scan, and a server that rewrites resources leaves no tag. |
| Only the ledger keeps the merges | Not built. It would work while a site is down, but loads would commit in two groups, and a rebuilt ledger would need them handed back. |
| A load hides the other record by itself | Not built. A `write` token could hide anybody, and a mistaken merge would hide a stranger unseen. |
| Sites keep merges, and the ledger asks for them | Chosen. The ledger later gained a copy, for sites that cannot be asked. |

**Sites keep each merge** as hashes, in the entry that saves its load. It goes only when a load parts the records.

**A load stops at a new merge** unless both records are visible, both hidden or both erased. One that the site has never stops a load, so `--yes` is needed once, and no folder has to remember it.

**The ledger carries a withdrawal over.** It asks the sites for all merges, so that they learn nothing of who withdrew, and hides the other records. The invariant: a record is hidden while it, or a linked one, has a withdrawal of its own.

**The list tells the two apart.** At first all got the act's ballot, and an undo showed those with the same one, [which was wrong](bugs/undo-shows-other-withdrawal.md). A new bit would have changed a format that 0.4.0 must merge. So an act now has an even ballot, and the odd one below it marks a record that it only reached by a link. These start at 2^40, so every older entry counts as a record's own.

**A change of `--ids` is a link too.** A merge for each patient would fill the heap. A flag for the site would link patients whom the source never had. The site keeps one bit for each patient that it had, and the ledger finds their names in its directory.

**Some links are unsure:** a change of ids, a merge that `--yes` let pass, one under former ids, one of a retired site, and one that a restore has lost. A withdrawal crosses them, but an undo that names the other end, or a record surely merged with it, shows it. Otherwise a stranger could never be shown again.

**The two cannot miss each other.** A withdrawal hides first, and then asks for merges, those of staged loads too. A load is staged first, and then compares again.

**An erasure is not carried over,** since a merge can be mistaken. The site only takes from older versions the rows that the merging source no longer has under the old id.

## What it costs

Each withdrawal takes one more entry in every site's log, and moves 38 bytes for each merge. It waits up to 3 s for a site that is silent. A site can now test whether a pseudonym is hidden.

A load with new links waits until the ledger has copied them. Partings reach the copy about half a second after their load. Each withdrawal reads the directory's names until it has found its patients, and those of a site that has changed ids two or more times. None of this was measured.

A ledger that has lost its disks has no copy until each site returns, and never that of a retired one.
