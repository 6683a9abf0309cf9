# Three replicas of five elected nobody

- **Found by** the project's own records, and run by a model testing the promises about time.
- **How it showed.** The replica with the newest write had rejoined under a new id while one of the other two was down. Writes were refused until a fourth came up.
- **Cause.** Ratis refuses its vote to a candidate that is not in the voter's list of members (`VoteContext.checkConf`). Raft's safety does not rest on that check: it needs one vote a term, for a log at least as advanced, counted by the candidate's own list.
- **Fix.** If an unknown candidate's log is more advanced than the voter's, `RaftCalls` hands Ratis the request under the voter's own id. It does so only for a term that is new to the voter, no peer can ask under that id, and the voter sends no request for real votes meanwhile. So it is the only vote of that term.
- **Cost.** If the reply is lost, the candidate needs another term.
- **Test.** `CatchingUpTest.threeOfFiveElectANewcomerThatOneOfThemHasNotHeardOf`; `FollowerTest.aVoteForANewcomerThatItHasNotHeardOfIsItsOnlyOneInThatTerm`.
- **Wrong guesses.** Booking the vote under the node's former id fails where the voter knows none, and would let that id have the vote too.
