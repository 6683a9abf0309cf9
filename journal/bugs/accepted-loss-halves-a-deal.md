# An accepted loss leaves part of a deal

- **Found by** a model, which noted it in [the design of whole deals](../a-whole-deal.md).
- **How it shows.** Complete answers have only the other sites' shares.
- **Cause,** by reading. `accept-loss` gives up the share with the other writes of the site, and nothing marks the deal as broken.
- **State.** Open. A fix was only weighed on paper. The site must take the repeated load while answers still miss it, but the ledger has one state for both, and knows neither a deal's source nor what would replace it. Refusing `accept-loss` would leave no way to load. Unloading the other shares would lose acknowledged events.
- **Test.** `ReloadFindsTest.noCompleteAnswerLacksARestoredSitesShareOfADeal`, which is marked as expected to fail.
