# `verify --new-since` rejected right reports

- **Found by** a model testing the core of a query.
- **How it showed.** It said that the answers differ, where an earlier member also passed a report.
- **Cause.** The brute force summed the reports over all members, and the cluster over the new ones.
- **Fix.** It leaves out the earlier members.
- **Cost.** None.
- **Test.** `TimeQuestionsTest.newMembersAreListedExportedBlurredAndBounded`.
