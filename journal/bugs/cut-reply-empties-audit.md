# Half of a reply passed for an empty one

- **Found by** a model testing the clients, looking for the mistake of a cut answer in other calls.
- **How it showed.** A proxy that ends a body by closing the connection cut one reply. `audit` then listed nothing, and exited 0.
- **Cause.** The Java client reads a body that is no JSON as a missing node, so that a proxy's error page keeps its status. With the status 200, each field of that node read as false or empty. Only queries checked for it.
- **Fix.** `HttpReply.requireWhole` fails the attempt for every call that is retried, so the client asks again under the same key.
- **Cost.** None.
- **Wrong guesses.** A cut reply cannot complete an erasure, since that caller requires its fields. Nor does one cut get a load past its check of ids, which it makes twice.
- **Test.** `HalvernClientTest.halfOfAnyOtherReplyIsNotTakenForAnEmptyOne`.
