# Growing the ledger and a site at once, with a node of each down, stopped the site

**Found by** a model testing the fix for [growing groups](added-nodes-stop-the-group.md). Reading its cause showed two more ways in.

**How it showed.** Both went from three nodes to five in one edit, just after each one's leader was killed. Four of five were up in each, and the site took no write until the dead nodes returned. A site that grew while the ledger was restarted stopped too, if it had one replica or one of its three was down. Nothing was lost.

**Cause.** Two checks counted configured nodes, though an added node holds nothing until it has a seat. `Continuity` took two unbroken ledger nodes of five for a restart. And a site in doubt was confirmed only once most of its configured replicas served. The added ones need a leader for that, and it elects none while it is in doubt.

**Fix.** Each replica's testimony names its seats (`Seating`), and those of the most advanced log count. No change of seats completes without a quorum of the earlier ones, so a quorum of these meets the nodes that committed any entry.

- The ledger is unbroken if a quorum of its seats is. Such a quorum also rules a rollback out at an election.
- A site is also confirmed if a quorum of its seats serves, and most configured replicas answer. The second condition keeps a replica that was rolled back to when it was alone from speaking for the site.
- Most configured replicas no longer confirm a site unless they are half of its seats. A model testing the fix cut a site from five to three, and two that lagged confirmed it after the ledger had lost a write.
- For all that to be safe, a site uses an answer only once a quorum of its seats has synced the mark, as well as most configured replicas.

**The first form gave a wrong answer.** A model testing it lost two ledger disks while the third node lagged and ran on. That node formed the group again, was an unbroken quorum of its one seat, and cleared the break before any site was asked. A complete answer lacked an acknowledged write. Forming a group again is no change of seats, so a node now counts as unbroken only under the member id that it had in a working ledger (`RestartedLedgerTest.aLedgerThatIsFormedAgainFromOneRunningNodeAsksTheSites`).

**Cost.** One more field in a testimony. A ledger that is cut from two nodes to one asks the sites as after a restart.

**Test.** `GrowingGroupsTest`. Its first test is unchanged but for its mark, and showed the bug in one run of three. The others force the order.
