# The page showed 130 patients and exported 100

- **Found by** a model testing the clients.
- **How it showed.** The page showed an early count as final. Its gateway died, more events arrived, and the next gateway's whole answer replaced the count, while the buttons kept the first snapshot.
- **Cause.** A new attempt asked on the early count's snapshot, but moving to another gateway happens inside one attempt, with the body as it was first sent.
- **Fix.** The runner compares the whole answer's snapshot with the count's, and asks again on the count's if they differ.
- **Rejected.** Rebuilding the body for each gateway. The count can arrive after the request has already moved on, so only a check of the answer covers every order.
- **Cost.** One more query in that case, which a `counts` token pays for.
- **Test.** `WorkbenchMishapsTest.aWholeAnswerFromAnotherSnapshotDoesNotReplaceAnEarlyCount`.
