# With three ledger nodes, one lost query voids every token

- **Found by** a model testing the fixes of 0.7.0. Release 0.6.0 has it too. It is open.
- **How it shows.** One query is committed while a follower lags. The other follower's disk goes back, and those two elect while the old leader and the gateway that asked are out of reach. Once either returns with its mark, tokens get 503 until `rebuild-ledger`, which voids them all.
- **Cause.** `Reviewer.judge` takes any lost mark for proof that a revocation may be lost, also one that only a gateway or a ledger node holds.
- **A fix to try.** If every site has vouched for a ledger that was not waived, log `ledger-forgot`, and let those nodes drop their marks. It needs an argument first: after a full stop the sites may have gone back too, and a gateway's mark is then the only proof of a lost withdrawal. Only sites that kept running could rule that out. No way to drop a mark exists yet.
- **Test.** `OneRollbackTest.aGatewayThatReturnsWithTheMarkOfALostQueryVoidsNoToken`, marked.
