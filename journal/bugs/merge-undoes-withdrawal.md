# A FHIR merge shows a withdrawn patient again

- **Found by** three models, testing loads, the operator's tools and the public promises.
- **How it showed.** `withdraw old`, and then an export in which `old` is replaced by `new`. The load exited 0, and answers listed `new` for the withdrawn history. In the other order, `withdraw new` left `old` in older snapshots.
- **Cause.** A load was told only who is erased, and nothing in the cluster remembered a merge.
- **Fix.** Sites keep merges. A load stops at a new one of a hidden and a visible record, and a withdrawal hides all records that are merged already. See [the design](../withdrawing-merged-records.md), which has the costs.
- **Wrong guess.** That the site could judge this alone. It has the list, but sealed, so `hides` is false there for everyone who is not erased.
- **Test.** `WithdrawnMergesTest`.
