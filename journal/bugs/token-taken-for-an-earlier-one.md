# A token was taken for an earlier one of its connection

- **Found by** CI, where `HttpTest.everyErrorIsJson` once got 401 for a valid token, just after a request with the token `x`.
- **How it showed.** On a connection that has carried a valid token, the same token in another case was accepted. That is shown by the test. The 401 is put down to the converse: a token that starts with `X` got the cached `x` for its first letter. That run's token was not kept.
- **Cause.** Jetty keeps a connection's headers, `Authorization` among them, and by default matches their values without regard to case.
- **Fix.** That cache is case-sensitive.
- **Cost.** None measured.
- **Test.** `HttpTest.aTokenIsNotTakenForAnEarlierOneOfItsConnection`.
