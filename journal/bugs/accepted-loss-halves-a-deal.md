# An accepted loss leaves part of a deal

- **Found by** a model, which noted it in [the design of whole deals](../a-whole-deal.md).
- **How it shows.** Complete answers have only the other sites' shares.
- **Cause,** by reading. `accept-loss` gives up the share with the other writes of the site, and nothing marks the deal as broken.
- **State.** Open. No fix has been tried.
- **Test.** `ReloadFindsTest.noCompleteAnswerLacksARestoredSitesShareOfADeal`, which is marked as expected to fail.
