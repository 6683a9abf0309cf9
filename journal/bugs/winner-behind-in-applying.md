# A replica that was far behind in applying won an election, and nobody took over

- **Found by** a model that recorded clients under faults. It saw 21 s without a write, once, on an overloaded machine.
- **Cause.** Raft elects by the log, not by what is applied. The winner takes no proposal before it has applied its whole log, and the checks for an unfit leader looked only at syncing. Ratis refuses a hand-over in that state (`RaftServerImpl.checkLeaderState`).
- **Fix.** Followers report the index that they have applied. A winner that is not ready 0.8 s after its election sends the hand-over's own message to a follower that has applied everything. That follower is ready as soon as it wins, so replicas that all replay after a power cut do not pass the lead around.
- **Weighed and dropped.** Keeping a lagging replica from standing: it may have the only full log. Stepping down: it can win again.
- **Cost.** One field in each reply to an append, and a second change of leader in that case.
- **Test.** `NewLeaderTest.aWinnerThatIsFarBehindInApplyingHandsOver`.
