# Sign-on does not move to another gateway

- **Found by** a model using the page as a researcher.
- **How it showed.** With the page's gateway stopped, queries move on but the renewal fails.
- **Cause.** `sign-in.js` has a `call` of its own, without the failover.
- **Fix.** That `call` is gone, and sign-on uses the one of `api.js`. No cost.
- **Test.** `SignInOnTwoGatewaysTest.aRenewalMovesToAnotherGateway`.
