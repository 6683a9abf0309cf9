# Saved definitions

**Problem.** Researchers kept definitions in their own browsers, and pasted them to each other. A study needs to cite one that cannot change, and to build on a colleague's.

## How `SAVED` is read

| Option | Verdict |
| --- | --- |
| Paste the text in before parsing, with its `DEFINE`s renamed and hoisted | Reasoned through, not built. It gives one self-contained text. But errors, their suggested rewrites and the rows of attrition would quote words that the user never wrote, and every place would need mapping back. |
| Look definitions up while parsing | Parsing runs on the gateway's few worker threads, which must not wait for the ledger. |
| Fetch all texts first, and give each its own analyzer | Built. Names are private with no renaming. Each definition is read once, so sixty levels that each use the one below twice are refused by the usual limits at once. |

The tree is then the same as that of the query written out, and noise is keyed by the tree, so saving gains no fresh noise with no code for that.
The audit entry is the query with each definition below it as a comment. Sites can read all of it, and it still runs.

A trap: the reading spells a name out only at its first use. With a `start` in the query and another in a definition, the second would have been shown as the first. Inner names are now `start in pair@2`.

## Where they are kept

Not as blobs, although those exist: a blob is named by its hash, and archiving the audit trail deletes the blob of a long query, which may be the same text.

Gateways keep no copy. A version never changes, but a rebuilt ledger can lack one, and gateways would then disagree. Reads bypass the log, one call for each level of nesting. Only a miss, or a list, first commits an empty entry to be sure of a current leader. A query without `SAVED` makes no call.

## A lost version must not come back as another

If a ledger goes back to a backup with `x@1`, the next save would be `x@2`, and every script that names the lost `x@2` would silently count another cohort. Three things prevent that:

- Each rebuild starts new versions at the next multiple of 10,000, for new names too, since the name itself may have been lost. Sites' versions use 2^40, which nobody could type.
- A save makes every node in reach a witness, so that a ledger which forgets it is found out, and has to be rebuilt. That is a best effort: requiring most sites, as a revocation does, would stop saves in a network of two with one down.
- Nothing is saved while the ledger knows that it has lost entries, or has restarted and heard fewer than half of the sites.

What remains: every ledger node is rolled back unseen, and every node that witnessed the save is silent or rolled back too. The manual already says to rebuild after any restore.

## Times

Over HTTP on a busy machine, with three ledger nodes, two empty sites and 500 definitions of 900 codes (20 kB). The clients and the page were not timed.

| Call | Median, most (ms) |
| --- | --- |
| Save 20 kB; 1 MB | 58, 219; 403, 450 |
| List without texts; with them | 33, 100; 249, 396 |
| Search all texts | 153, 230 |
| Read 1 MB | 32, 53 |
| A query of one saved list; of such a list written out | 93, 170; 63, 122 |

A search reads every text, so it will need an index at tens of thousands of definitions.
