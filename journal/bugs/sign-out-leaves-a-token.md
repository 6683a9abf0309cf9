# Sign out left a working token in the browser's history

- **Found by** a model testing Halvern against its libraries and issuers.
- **How it showed.** With `audience` equal to `clientId`, the `id_token_hint` in the sign-out address listed a cohort's members after the browser had been closed.
- **Cause.** Gateways take any JWT of the issuer that has their audience, and with those settings an ID token has it.
- **Fix.** The address gets the hint only if its audience keeps it out of the gateways. Otherwise it has just `client_id`. Gateways also refuse a token that calls itself an ID token in `typ` or `token_use`.
- **Rejected.** Relying on those marks alone, since no standard demands them. Refusing the two equal settings would have locked out networks that followed the manual, and would miss an issuer that adds the audience to both tokens. The test's own issuer turned out to be one, and the old test demanded the leaking address.
- **Cost.** Without the hint, an issuer may ask whether to sign out. No real issuer was tried.
- **Test.** `SignInTest.signOutAtTheIssuer`, which two tests use.
