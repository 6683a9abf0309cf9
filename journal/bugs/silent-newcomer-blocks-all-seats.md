# A newcomer that never came back kept every other node from a seat

- **Found by** `EveryFileCallTest`, which a model wrote to fail each of a replica's file calls in turn, with three calls failing in a row. It needs no I/O error.
- **How it showed.** A replica that was rejoining lost its disk, or started over under a new id. It then stayed `catching-up` for as long as that leader led, and the leader could not hand over. On separate processes, 0.2.0 was not well a minute after the second loss, and this release was after 9 s.
- **Cause.** Ratis takes one change of members at a time. It checks a newcomer's timeout only after that one's success, or when no event has come for an election timeout, and the other follower's heartbeats are events.
- **Fix.** The appender of a silent newcomer has Ratis look, which ends the change after 6 s.
- **Cost.** A newcomer that is silent for that long must ask for its seat again, which it does by itself.
- **Test.** `ResizedGroupTest.aNodeThatLosesItsDiskWhileItAsksForASeatGetsOneLater`.
