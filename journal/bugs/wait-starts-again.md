# `--wait 30s` took 56 s

- **Found by** a model testing the clients.
- **How it showed.** The gateway died after 26 s, and the next one was asked to wait 30 s.
- **Cause.** `QueryAttempts` shortened a query's timeout for each attempt, but not its wait. Python and R already did.
- **Fix.** Each attempt asks for what is left of the wait.
- **Cost.** None.
- **Test.** `HalvernClientTest.theNextGatewayWaitsOnlyWhatIsLeft`.
