# Sign out missed a tab whose gateway was down

- **Found by** a model testing the page's fixes.
- **How it showed.** That tab had moved on to another gateway, and still exported members after a sign-out there.
- **Cause.** A page asked only its own gateway for news of sign-outs.
- **Fix.** It notes every gateway's last sign-out when it signs in, and then asks the one in use.
- **Cost.** One request to each gateway at a sign-in.
- **Test.** `SignInOnTwoGatewaysTest.signingOutEndsATabWhoseOwnGatewayIsDown`.
