# One 429 from the issuer signed a researcher out

- **Found by** a model testing Halvern against its libraries and issuers.
- **How it showed.** The issuer answered one renewal with 429. The gateway said 401, and the page dropped a good refresh token.
- **Cause.** Every status under 500 counted as a refusal of the grant, a proxy's 302 or 404 too.
- **Fix.** Only 400, 401 and 403 do. The rest give 503, and the page tries again.
- **Cost.** None.
- **Test.** `IssuerClientTest.onlyARefusalOfTheGrantEndsASession`.
