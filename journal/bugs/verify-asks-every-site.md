# `verify --sites --new-since` asked every site

- **Found by** a model reading the command.
- **How it showed.** A site that was not chosen had a query in its audit trail.
- **Cause.** The query that describes the earlier snapshot named no sites.
- **Fix.** It goes to one chosen site, or to the next if that snapshot lacks it. No cost.
- **Test.** `TimeQuestionsTest.verifyingNewMembersAsksOnlyTheChosenSites`.
