# A time in a query lost its offset

- **Found by** a model testing offsets and dates alone against a brute force of its own.
- **How it showed.** A stay that ended on `2020-12-31` passed `ITS END SINCE "2021-01-01T00:00+01:00"`. `CLIPPED` did the same, and exported the UTC date.
- **Cause.** The analyzer kept only the instant, whose UTC clock was then compared with the end's local one.
- **Fix.** Guards and clips carry the offset. Reading for the same mistake found it under `BY DAY`, where `SINCE "2021-01-01T00:00-08:00"` began on 2 January. There a time now counts by its own clock, except on snapshots of 0.1.0, whose dates are UTC. See [the rules for edges](../comparing-edges.md).
- **Cost.** Fields in version 8 of a plan's records.
- **Test.** `LocalDatesTest.aTimeInAQueryKeepsItsOffset`.
