# Person-time ended a date alone by the UTC day

- **Found by** a model testing queries.
- **How it showed.** Two stays with timed starts and ends that are dates alone gave 24 person-hours in UTC, 44 at +10:00 and 10 at -08:00. Exported periods could overlap, or have no length.
- **Cause.** Queries compare such an end by the local clock, but a period was shown with the end's stored instant, 23:59:59 UTC. The reference did the same.
- **Fix.** The period ends with that date in the zone of its start. One that ends on 9999-12-31 stays closed.
- **Cost.** `end_time` changes for such periods away from UTC, on snapshots with the new rules. `AtlasRulesTest` expected the old time.
- **Test.** `LocalDatesTest.aPeriodFromATimeToADateAloneLastsAsLongInEveryZone`.
