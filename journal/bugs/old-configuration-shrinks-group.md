# A host with an old `cluster.yaml` shrank its group, and a minority then lost a write

- **Found by** a model testing the operator's tools.
- **How it showed.** A site grew from three replicas to five while one host was down. That host came back with its old bundle, won an election, and unseated the two new replicas. A write was then acknowledged on two of five, and was lost with those two disks.
- **Cause.** A leader removed seats by its own file alone, both in its regular check and when it admitted a newcomer.
- **Fix.** Each replica states its configured group in surveys. A seat goes only once most of the leader's group has answered, and none of them lists that node. Until then the leader needs a majority of all five seats.
- **Why it is enough.** The stale leader's majority includes another of the old nodes, whose file has the edit. Only if most of the old hosts missed it can they still agree on the old group, which is then no different from an operator's shrinking it.
- **Cost.** One added field, which 0.4.0 ignores; its replicas list nobody, so they hold nothing back. A removal now waits for the edit on every host that answers.
- **Test.** `ResizedGroupTest.aLeaderWithAnOldConfigurationUnseatsNobody`. `norDoMostOfTheOldHostsTogether` marks what is left.
