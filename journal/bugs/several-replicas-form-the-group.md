# Several replicas each formed the group again, and stayed apart

- **Found by** a model testing disk faults.
- **How it showed.** After some seconds of I/O errors under all replicas, each led a group of one. Every write got 503, also after a restart.
- **Cause.** Each took the others for [empty](restarting-replica-said-empty.md). The leader of a group of one never surveyed its peers again.
- **Fix.** Besides that fix, a leader with too few seats to take writes goes on surveying. It rejoins under a rival that has enough seats, or else whose log goes further. All rank the leaders alike, so one stays. This also mends folders that were left apart.
- **Cost.** One survey a second while a group is being formed.
- **Test.** `PassingErrorTest.replicasThatEachFormedTheGroupBecomeOne` falsifies the surveys until all three lead.
