# A follower acknowledged an entry after voting for a rival that lacked it

- **Found by** a model reading Ratis's source beside ours.
- **How it showed.** With links that stalled for a few seconds, a write got 200 and the next answer was complete without it. At a site the winner could never commit, kept the lead, and all writes got 503.
- **Cause.** `RaftServerImpl.appendEntriesAsync` checks the term under the server's lock and appends after leaving it. A former candidate waits up to 1.2 s in between. A vote cast then compares the rival's log with one that lacks the entry.
- **Fix.** `RaftCalls` holds one lock from before Ratis checks an append's term until the entries are synced. Every real vote, and every call to campaign, takes the same lock. So a vote comes wholly before the append, which Ratis then refuses for its term, or wholly after, and then the entry counts against the rival. No timing is involved.
  The member's own timer cannot fire in between, since Ratis counts the append as outstanding from inside its lock. A heartbeat can still raise the term, but casts no vote, and the reply then acknowledges nothing.
  A leader whose followers answer but take nothing for 10 s steps down.
- **Cost.** A vote waits for a sync that is under way. An append takes one more lock, and reads the recorded term from memory twice. The speed of writes was not measured. For failovers, see the [checker's runs](../leads/replicated-log.md#runs-of-the-checker).
- **Test.** `FollowerTest.itDoesNotVoteBetweenCheckingAnAppendAndStoringIt` holds the log's read lock, so that the append stops just after its checks, and then asks for the vote. `NewLeaderTest.aLeaderWhoseFollowersAnswerButTakeNothingGivesUpTheLead`.
- **Wrong guesses.** Checking the term again after the append is not enough: with `EarlyCommit` the follower has applied the entry by then.
