# An erasure took a lost snapshot's upper bound, or broke a pin of 0.2.0

- **Found by** a model testing the operator's tools.
- **How it showed.** After `withdraw --erase` of any patient, snapshots that `accept-loss` had given up had no `maxCount`. A pin from before two losses under 0.2.0 became incomplete.
- **Cause.** Any blanked name made every version that may be lost unknown.
- **Fix.** [An erased patient's name does not](../after-a-second-rebuild.md), since that patient is in no answer.
- **Cost.** None. A name that goes after an unload still has that effect, and has marked tests in `FormerNamesTest` and `SiteTest`. Snapshots that an earlier release spoiled stay so.
- **Test.** `FormerNamesTest.andOneThatOnlyLostWritesHad`.
