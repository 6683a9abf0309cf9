# A voter that was a candidate

**Problem.** On an overloaded machine, `LedgerFaultsTest.writesResumeWhenANodeThatHasJustRestartedIsElected` once took four elections and 6.7 s, where 5 are promised. In it the leader is cut off, and the voter's own calls reach nobody.

**Method.** Four JVMs ran that test in a loop on two shared cores, with Ratis's elections logged. One run in 38 failed the same way.

**Cause.** We had blamed the load. The log showed a wait. The voter had begun a round of pre-votes, and its vote returns only once that election's thread has ended. The thread notices that only when a call returns or the round times out.
So the vote took up to one round, which is also how long the candidate waits for it. Meanwhile the voter's timer ran out again, and the next vote met its next round. The candidate went through five terms so.

There was a second wait. The winner's review gave the old leader 700 ms to testify, just after the election had waited as long for it.

| Code | Runs | Median | Longest |
| --- | --- | --- | --- |
| Before | 38 | 3.6 s | Refused after 7 s |
| The review does not wait again for a silent ledger node | 25 | 3.0 s | 3.8 s |
| And a voter first ends its own calls for pre-votes | 49 | 2.7 s | 3.8 s |

The machine's other load differed between the rows. Neither change touches who may vote or lead: Ratis interrupts such calls itself at the end of a round, and a late testimony still counts in the next review.

**What failed.** We first ended the calls after Ratis had granted the vote, before our own wait for the thread. The vote took as long as before, so the wait begins inside Ratis.

**What is left.** A round that starts just between the interrupt and the vote still costs that one round. Up to 2.1 s pass before anyone stands, since a follower looks at its timer only once in each timeout.

**Tests.** `FollowerTest.itsVoteDoesNotWaitForItsOwnRoundOfPreVotes` and `TestimoniesTest` each fail without their half. The first passed without it until the voter had heard a leader, since a member's first rounds are shorter.
