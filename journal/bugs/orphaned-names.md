# A load that never counted left its pseudonyms for good

- **Found by** the author of erasure, who left it open.
- **How it showed.** If a replica died between numbering a load's patients and adopting it, the site and the ledger kept their names until some other erasure.
- **Cause.** Only the replica that had the load knew to take the names back.
- **Fix.** The leader watches new names, and five minutes later erases those with no event (`OrphanedNames`). It first asks its siblings whether any load is running, since an erasure makes such a load start again, and a long one would never end.
- **Cost.** A look at all of a site's patients every five minutes while it gets new ones. A site at which some load always runs is not cleared.
- **Test.** `OrphanedNamesTest`. On a real cluster, a replica and its client were killed amid a load of 1.5 million patients, and 330 s later no file of any node had their names.
