# Clients sent their token to a gateway whose certificate was revoked

- **Found by** a model testing the transport and the packages.
- **How it showed.** After `bundle --renew --revoke --node gateway-1` the command refused the old certificate, but Python and R connected. By the code, so did a Java client that was made before the revocation.
- **Cause.** The packages checked no revocation list. The Java client read it once.
- **Fix.** Both packages take `crl_file`, by default a `ca.crl` beside `ca_file`, and read it for each request. The Java client watches the two files, and makes new connections when they change.
- **Cost.** R no longer reuses a connection or a TLS session. Python builds a TLS context for each request. The Java client makes two `stat` calls a request. None was timed.
- **Test.** `RevokedGatewayTest` revokes a certificate under a running client in each language, and counts the tokens that the server sees.

Reloading the list inside the Java trust manager would not have done: an open connection and a resumed session never reach it.
