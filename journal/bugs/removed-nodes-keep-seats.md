# A group cut from five nodes to three could spare none

- **Found by** two models, testing the core and the operator's tools.
- **How it showed.** One crash stopped the group, long after the edit. Until then `status` said that all was well.
- **Cause.** Seats were dropped only when some node joined.
- **Fix.** The leader unseats nodes that are no longer configured, by Ratis's joint change of members. That needs a majority of the old seats too, so a wrong file at one host cannot make a minority the group.
- **Cost.** A node that is taken out and put back rejoins under a new id.
- **Test.** `ResizedGroupTest.aGroupCutFromFiveToThreeCanSpareOne`.
