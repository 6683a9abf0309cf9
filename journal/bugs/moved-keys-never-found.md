# A new address of the issuer's keys was never found

- **Found by** a model testing Halvern against its libraries and issuers.
- **How it showed.** After the issuer named another `jwks_uri`, every new token got 503 until the gateway restarted. Nothing was logged.
- **Cause.** Discovery was repeated only if it had failed.
- **Fix.** Every fetch of the keys reads the discovery document first, and takes all its addresses. The cache now belongs to the issuer and not to one address, so known keys outlast a move. A failed fetch is logged.
- **Cost.** Two calls for each fetch, where there was one.
- **Test.** `IssuerClientTest.keysAreFoundAtANewAddress`.
