# One wrong clock gave a wrong TODAY

- **Found by** a model testing the operator's tools for a fast clock, and one following its leads for a slow one.
- **How it showed.** The leader's clock was a year ahead for one backup, and the date stayed there after it was set. A leader whose clock was slow held the date back. `status` said that all was well.
- **Cause.** The date was the earlier of the leader's and the asker's, who could be one node, and it never fell.
- **Fix.** [A vote of the clocks](../the-networks-date.md), where the options and the cost are.
- **A wrong guess.** Our first code let any entry with an earlier time lower the date. Reading it again showed that a node paused over midnight would then have spoiled that morning's snapshots.
- **Test.** `SnapshotDatesTest`.
