# A former leader that heard nothing kept its group from electing another

**Found by** CI, as a rare failure of `ProposalTest.aBusyLeaderThatIsHeardButHearsNothingIsReplaced`.

**How it showed.** A leader could send but not receive. It stepped down, and 30 s later both followers still named it.

**Cause.** Ratis restarts a follower's election timer whenever it grants a vote, a pre-vote too (`RaftServerImpl.requestVote`). The former leader had the longest log, never heard the grants, and asked again about once an election timeout.

**Fix.** While no leader is heard, the same pre-vote gets the first grant again, and Ratis does not see it. A pre-vote binds nobody, so this can only start an election sooner.

**Measured.** In 160 runs of that test on a busy machine, 38 had no write within 12 s before the fix, and none after.

**Cost.** None measured.

**Wrong guess.** That the leader had failed to step down.

**Test.** `ProposalTest.aCandidateThatHearsNothingDoesNotKeepTheOthersFromAnElection` repeats the pre-vote every millisecond.
