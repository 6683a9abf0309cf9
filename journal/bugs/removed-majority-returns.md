# Two removed nodes that came back outvoted the one that had stayed

- **Found by** a model testing changes of a group's size.
- **How it showed.** A ledger was cut from three nodes to one, and took a pin. The two were added again with their old folders and started first. They elected each other, and the pin was gone.
- **Cause.** The one that stays cannot unseat a majority, so it forms the group again, and the two never learn of it. A site's floor stops them, but no witness need have seen a pin.
- **It also split a running ledger.** A model testing the core copied the new bundles host by host. The first host's node formed a group of one while the other two went on, and its gateway gave complete answers that lacked acknowledged writes.
- **Fix.** Nobody forms the group again while removed members, with those that stay, could elect a leader under their old ids (`GroupSurvey.removedElectors`). Every quorum of the old seats then includes a node that answered and will not vote again, so there is no second leader, and the best log at hand has all that was committed. Three nodes become one by way of two.
- **Exceptions.** A rebuild of the ledger, and a restored backup, whose members are no more. Renamed folders were one too, which [split a running ledger](two-copies-form-a-group.md).
- **Cost.** A group that loses a majority from `cluster.yaml` in one edit stops until they are put back.
- **Sites were first let off**, since their floor covers all that they acknowledge. A model testing the core then cut one host by host. The removed two went on acknowledging, and the one that had formed a group of its own could neither lead nor say why. Sites now follow the same rule.
- **Weighed and dropped.** Having the sites witness the forming keeps the cut in one step. It stops neither nodes that are still running, nor one that stays and lacks a pin.
- **Test.** `ResizedGroupTest.removedNodesThatReturnOnTheirOldDisksDoNotOutvoteTheOneThatStayed`, whose first form demanded the cut in one step, and `theOneThatStaysDoesNotDropAnUnwitnessedWriteOfTheTwoThatWereRemoved`.
