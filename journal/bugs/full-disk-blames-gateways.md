# A full local disk was blamed on the gateways

- **Found by** a model testing the clients.
- **How it showed.** `cohort` made 27 whole exports, each in the audit trail, and then said "cannot reach any gateway".
- **Cause.** The download was written inside an attempt, and every I/O error there counted as the node's.
- **Fix.** A body that does not arrive fails with a type of its own. `CohortDownload` takes every other I/O error for a local one, which names the folder and is not tried again.
- **What failed.** The first fix threw a type of its own from the reader. It passed with a small reply, and still made seven exports on a real cluster: closing a body that is under way lets the JDK fail the call first. The failure is now remembered, and the test's reply is large.
- **Cost.** None.
- **Test.** `HalvernClientTest.aFileThatCannotBeWrittenIsNoFaultOfTheGateway`.
