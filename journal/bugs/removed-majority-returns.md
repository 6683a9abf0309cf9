# Two removed nodes that came back outvoted the one that had stayed

- **Found by** a model testing changes of a group's size.
- **How it showed.** A ledger was cut from three nodes to one, and took a pin. The two were added again with their old folders and started first. They elected each other, and the pin was gone.
- **Cause.** The one that stays cannot unseat a majority, so it forms the group again, and the two never learn of it. A site's floor stops them, but no witness need have seen a pin.
- **Not fixed.** The two cannot tell this from an ordinary restart. A fix must either refuse to form a group while removed members could still elect a leader, which ends the cut from three nodes to one, or have the sites witness the forming before the ledger takes a command. Neither was tried.
- **Test.** `ResizedGroupTest.removedNodesThatReturnOnTheirOldDisksDoNotOutvoteTheOneThatStayed`, expected to fail.
