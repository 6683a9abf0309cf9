# Queries that held their plans left each other no memory to run

- **Found by** the model that mended [the loads' deadlock](parallel-loads-deadlock.md), when it looked for the same mistake.
- **How it showed.** In a gateway with a small budget, a query whose plan left no room for its merge tried again until its limit, which may be an hour, and kept the plan. A query with `waitMs` that took over half of the budget was refused as `too_costly` when its site returned.
- **Causes.** A merge that is short of memory is tried again, on the assumption that other merges hold it. Each attempt of a wait parsed and planned again, and was charged beside the first. An admin's wait also kept its certain members while it waited for room for all.
- **Fix.** A merge that is short twice while no other runs, and that no other gateway has taken, ends its query with `short_of_memory` (`Jam`). A wait runs its first plan again. One that holds members, or is jammed, ends when it is short.
- **Cost.** Such a query is refused where it might have outlasted a slow reader. A later attempt keeps its first ballast.
- **Tests.** `HeldAnswersTest.aQueryWhosePlanLeavesNoRoomForItsMergeIsRefusedLongBeforeItsLimit` and `aWaitNeedsNoRoomForASecondPlan`, on real gateways before sites in memory.
