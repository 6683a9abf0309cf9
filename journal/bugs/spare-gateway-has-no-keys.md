# An idle gateway refused everyone while the issuer was down

- **Found by** a model testing Halvern against its libraries and issuers.
- **How it showed.** With the issuer stopped, one gateway took a token and the other gave 503, so failing over did not work.
- **Cause.** Keys were fetched only when a token came. The day for which they serve also counted from the last token.
- **Fix.** A gateway looks at its keys every ten seconds. The library's cache decides whether a fetch is due.
- **Cost.** An idle gateway now calls the issuer every few minutes, and at every look while it is down. An outage is logged once.
- **Test.** `SignInTest.aGatewayFetchesTheKeysBeforeItsFirstToken`.
