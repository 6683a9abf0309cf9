# The ledger kept erased pseudonyms of retired sites and lost writes

- **Found by** a model testing the operator's tools.
- **How it showed.** After a complete erasure, they were in the ledger's files and its new backups.
- **Cause.** Only a site's report blanked a name, and no site had these any more.
- **Fix.** [The ledger blanks them itself](../after-a-second-rebuild.md), before the erasure is complete.
- **Cost.** Each erasure reads those sites' names once, while other commands wait. With such a site, an erasure during an upgrade is complete only once the ledger has switched.
- **Test.** `FormerNamesTest`.
