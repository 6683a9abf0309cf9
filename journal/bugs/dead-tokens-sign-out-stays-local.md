# A sign-out with a dead token reached no other gateway

- **Found by** a model reading [the earlier fix](sign-out-misses-other-gateway.md).
- **How it showed.** A tab whose token had expired was signed out, and the person's tab on another gateway stayed signed in.
- **Cause.** The page had forgotten the token that names the session, and the gateways would have refused an expired one. Such a tab also asked for no news of sign-outs, though it could renew its token later.
- **Fix.** The page keeps the last token with its grant, and uses it both ways. `/v1/sign-in/endings` checks all of a token but its times, as issuers do for an `id_token_hint`.
- **Cost.** Whoever has a person's expired token can sign out that session's pages. It lets nobody in.
- **Left.** A token whose key the issuer has since dropped cannot be checked.
- **Test.** `SignInOnTwoGatewaysTest.signingOutWithAnExpiredTokenEndsATabOnAnotherGateway`. `SignInTest` now also tries a token that is not valid yet, since that check has moved out of the library.
