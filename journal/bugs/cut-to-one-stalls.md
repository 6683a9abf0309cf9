# A group cut from two to one sometimes does not go on (open)

- **Found by** CI, in one of two runs of the same code.
- **How it shows.** One of two nodes was killed just after a write, and then taken out of the configuration. The other still had two seats when the test gave up. No write was shown to be lost.
- **Cause.** Not known. The node that stays may be unable to commit the change, or to show that it holds the floor.
- **Not fixed, and not yet tried.** Keeping the removed node up should avoid it, but that was not run.
- **Test.** `ResizedGroupTest.removedNodesThatReturnOnTheirOldDisksDoNotOutvoteTheOneThatStayed`, marked as a known bug for that wait alone. Its limits are unchanged, and any other failure still counts.
