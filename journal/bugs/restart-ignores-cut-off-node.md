# `restart` stopped a node while another of its group was cut off

**Found by** a model testing the operator's tools.

**How it showed.** The ledger lost its majority, and queries failed until the node was back.

**Cause.** The command looked at each node's state, and one that is cut off stays `serving`.

**Fix.** The others of the group must be ready. If none is, the cause lies in another group, and the restart goes on as before.

**Cost.** None.

**Test.** `VerdictTest.noNodeIsRestartedWhileAnotherOfItsGroupIsCutOff`.
