# After `accept-loss`, a lost part could not be sent again if its other site had retired

- **Found by** a model testing the operator's tools.
- **How it showed.** The part got 400, "this network has no site", though the manual says to send it again. The moved event was then at no site.
- **Cause.** A site takes a part that names a site outside `cluster.yaml` only if its notes have that part, and the loss had taken the note.
- **Fix.** A site that has had a loss leaves that check to the ledger, which has the correction's outcome, and drops any other part that names such a site.
- **Cost.** There, a mistyped site gets 409 and not 400.
- **Test.** `RestoredSiteTest.aLostPartCanBeSentAgainThoughItsOtherSiteHasRetired`.
