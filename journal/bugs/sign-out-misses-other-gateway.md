# Sign out does not reach a tab on another gateway

- **Found by** a model using the page as a researcher.
- **How it showed.** That tab stays signed in.
- **Cause.** Tabs tell each other by a channel that ends at the origin.
- **State.** Open. Worse bugs came first, and no fix has been tried.
- **Test.** `SignInOnTwoGatewaysTest.signingOutEndsATabOnAnotherGateway`. It is marked as expected to fail.
