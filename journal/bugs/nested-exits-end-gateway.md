# One export of nested exits ended the gateway

- **Found by** a model testing the planner.
- **How it showed.** Five offsets from `ITS END`, nested 12 deep, filled the heap while the export was planned.
- **Cause.** To find the zone of an end, the planner listed every way through the exits.
- **Fix.** An end carries its own local time through each exit, so nothing is listed.
- **Cost.** See [ITS END](its-end-a-day-late.md).
- **Test.** `NestingTest.anExportDoesNotListEveryWayThroughNestedExits`.
