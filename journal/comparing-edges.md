# Comparing the edges of spans

Four bugs mixed instants with local dates, and the reference had all four. An edge is a time of day, a date alone, an end that is a date alone, or a start that was clipped to a date. `Datings` now states how any two compare, and [the manual](../docs/studies.md#spans) has the same as a table.

One order for all would be simpler, but there is none: a date alone has no zone, and two times in different zones must go by their instants.

## Two readings

One model mended the engine. Another mended the reference from the contract, without seeing that. They chose alike on all plain cases, and on two that the contract leaves open: an exit of hours from a date alone stays an instant, and a joined edge keeps its instant but borrows a clock.

Where they differed, the engine's author settled it and changed the reference, so these points have no independent judge:

| Case | The reference had | Settled |
| --- | --- | --- |
| East of UTC, a clipped period ends before its start's 00:00 UTC. | A negative length | No length, since "an end before the start is the start". |
| `THE NEXT` after a clipped start lies on the local evening before, or is a moved date before the entry's own. | The entry dropped | Kept, since only a negative offset or a clip changes the count. |
| A start that was clipped to a date is clipped again at a time. | By instant | By local time, as is all that such a span holds. |
| A joined period's last exit is hours after an end that is a date alone, and a timed part has a later date. | The timed end, which cut the period short | Both were wrong: the engine lost that date. The timed end now moves up to the other's clock. |

The first three came from reading the two changes. The last came from new random queries, with exits of hours and clips at times in three zones (`StudyGenerator.queryOfZonedPeriods`). The older ones had only whole days and UTC. The two then agreed on 8,000 of those.

## What stays uneven

A date alone as a step is 00:00 UTC. So `THE NEXT` does not find a date alone on the day of a later timed entry, and an exit 36 hours after a date alone holds less than one 24 hours after it. `BY DAY` avoids both.
