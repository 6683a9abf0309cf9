# A study's table and curve without an export

## The problem

Every result beyond a count needed an export of patients' rows, which is what a federated network exists to avoid. The tutorial's study took four queries, and still had no curve.
Ten rows of a table were to cost at most twice the page's request.

## Where a row is judged

| Option | |
| --- | --- |
| A cohort for each row: the query, with the guard on its first match | It needs nothing new. But the first match of a sequence is no plain step, so sites would send all of its events, once for each row. An `OR` of cohorts has no such step at all. |
| More outputs of the unit that has the index | No further round. But everyone who may be a member sends every row's events, and no summary could be blurred or stop early. |
| Tell the sites the exact index, and let them judge | The least traffic. But a site would learn the time of another's event, and counts over sites would still need the merge. |
| **One more round, of members only** | The cohort is settled as before. Sites then send one exact summary, and the merge supplies the index as the step. |

Only the last was built. A report is a guard on a step of which sites send nothing, so it takes the existing operators, thinning, focus and records.
A site is told the week of the index only if some row has a window. It does learn exactly which of its patients are members, and the threat model says so.

The index of an export has only its local date. That is not enough for `DURING` without `BY DAY`, which also needs the offset and whether the time is a date alone. So the index carries what the reports read.

`TIME TO` finds the first outcome from the index on, and counts into two histograms by day. Ranges share no patient, so those add exactly. The coordinator works out the curve and the person-years from them. For a blurred token they are never built.

## Cost

The method is that of [dates-and-new-members](dates-and-new-members.md#method): ratios of thread time on a busy machine.

| Over the page's request without reports | |
| --- | --- |
| Ten rows on the 28 everyday shapes, by weight | 1.79, 1.59 |
| The same, the worst shape | 2.99, 2.76 |
| Ten rows on new users of a drug, a quarter of all patients | 2.41, 1.94 |
| Ten rows on a list of 500 codes | 1.69, 1.38 |
| `TIME TO`, over the same outcome as an exit | 1.29, 1.21 |

So the target holds by weight, and not for every shape. It fails where the cohort is large and cheap, or so small that fixed costs decide. A profile of four large ones is flat.
Over a bare count, ten rows cost up to 4.6 times as much and `TIME TO` twice, since a count needs no index.

## What is left

- Births and sexes travel twice if there is a breakdown too.
- Every site that knows a member is asked, even if it holds none of the reported codes.
- Sites send every outcome after the index, where those up to the first after its week would do.
