# An erasure reached a stranger after `unload` had taken a change of `--ids` back

- **Found by** a model, by reading. A test then showed it.
- **How it showed.** A source changed from local ids to the network's by mistake. It was unloaded, and loaded under a new name with local ids, in either order. Erasing another site's 17 then took `local:a:17` out of older snapshots.
- **Cause.** Only a load of the same source, or with `--instead-of`, ended the change.
- **Fix.** Once a source that left local ids is unloaded, an erasure spares the local names that a source with no such change has had.
- **Rejected.** Ending the change at any new local source: an unrelated one would have left every erased patient's past behind.
- **Cost.** Such an erasure reads the site's rows once more. If the change was right, the spared name stays hidden until it is erased too.
- **Tests.** `WithdrawnMergesTest.anErasureFollowsNoChangeOfIdsThatAnUnloadTookBack`, whose reload under the same name passed before, and the test after it, which guards against sparing too much.
