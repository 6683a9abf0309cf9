# A replica with a leader still said that it found none

- **Found by** a test of the command line, which failed once under load.
- **How it showed.** `status --wait` found every node ready, while one still reported "no replica leads yet".
- **Cause.** Only the supervisor's next step cleared the survey's finding.
- **Fix.** A serving replica leaves it out of its status as soon as it knows a leader.
- **Cost.** None known.
- **Test.** `NewLeaderTest.aReplicaThatHasALeaderNoLongerSaysThatItFindsNone` holds the supervisor in its step.
