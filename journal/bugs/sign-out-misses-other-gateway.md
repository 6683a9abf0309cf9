# Sign out does not reach a tab on another gateway

- **Found by** a model using the page as a researcher.
- **How it showed.** That tab stays signed in.
- **Cause.** Tabs tell each other by a channel that ends at the origin.
- **Fix.** The page tells every gateway of a sign-out, and each page asks its own gateway every 5 s (`SignOuts`). An issuer with no `sid` signs the person out in all their browsers. A gateway that is down at that moment, or restarts within the 5 s, does not pass it on.
- **Not taken.** Cookies end at the host, and browsers partition a frame's channel by the top page's site. A trip through every gateway would strand the browser at one that is down. The token itself stays valid until it expires, as before.
- **Cost.** One more check of a signature every 5 s for each signed-on tab.
- **Test.** `SignInOnTwoGatewaysTest.signingOutEndsATabOnAnotherGateway`.
