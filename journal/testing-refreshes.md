# An independent test of refreshing

A model that had written none of the product used it from the manual, on real processes, starting at 4d3600a4. The oracle was a first load of the final rows into an empty network, less what was corrected.
The [model test](refresh-model-runs.md) always gives the same options and the whole vocabulary, and mostly unloads only while every corrected row is as it was. So the test began with what it leaves out, and four of the five faults lay there.

## What was wrong

Each ended with exit code 0. Each has a test that failed before its fix, but for the fourth, whose fault was shown by hand.

| Fault | Fix | Test |
| --- | --- | --- |
| A retracted or corrected row came back when its source was unloaded and loaded again, if the row now had another id. Another `--zone` was enough, or a provider's new specialty, or a FHIR stay that had gained an Encounter. | The load stops. | `LoadAfterUnloadTest` |
| `--site a --replace` of a dealt source left the other sites' shares, so 5 of 8 rows counted twice, and one that site b had retracted was live at a. The refusal of a delta advised just that command. | The load stops. | `KeptRowsTest` |
| An OMOP delta with only the new rows of `concept` gave `OMOP:2`, where the first load's table had `LOINC:2160-0`. One without `concept_ancestor` lost an admission. Only the report's small print told of it. | The load stops. | `KeptRowsTest` |
| A whole `--replace` forgot `--visits`, which the manual called remembered. With one such visit in 99, its admission went with no warning. | It is remembered until a whole extract brings a file. | `KeptRowsTest` |
| After the upgrade from 0.1.0, a span that ended at a corrected event had that event's old time, and the next load moved it by up to a day. | The span waits until the correction is carried over. | `UpgradeReloadTest` |

## The choices

**After an unload.** The digests of a corrected row go with the source on purpose, since a pseudonym can be guessed from them. Keeping a blank marker for each would need a new kind of log entry.
The row itself stays on disk until its snapshots expire, so the site now reads that. Once it is erased, the first load of any source stops at every correction that it lacks and that the site knows nothing of. The price is one needless stop for each new source at such a site.

The first fix covered only retractions after the erasure, on the guess that a correction resembles its row. The dealt history below had two that changed the patient, and their rows came back. It also spared new names and FHIR that stop, and tests showed a row returning in each.

**The vocabulary.** Keeping all six million concepts would cost each first load more than a small data set's rows do. The folder now keeps a bitmap of the listed ids, which is enough to know that a load lacks one. For the hierarchy it first kept only that there was one, so a delta with a partial `concept_ancestor` still lost admissions.
Keeping its rows about visits would make every first load read 75 million rows that most never need. The folder keeps each hierarchy's digest instead. A load that lacks an earlier one stops at a visit concept that is new or classed otherwise.
We first let it pass if its own hierarchy was larger and classed the concept, as a newer vocabulary does. Size proves nothing: a larger extract that had a stay only under the emergency room lost the admission, with exit 0. Now a load that had to read its hierarchy keeps all of that table's visit concepts, and a later one passes only if it gives its visits every kind that they did. After a hierarchy that was never read, it stops.

**A dealt source** was first known only by the command's folder, so one site's `--replace` from another folder still doubled rows. The site now records it, and the command's check is gone.
Earlier releases recorded only that the ids are the network's, so at first every such source stopped once. That made an ordinary upgrade need `--yes`. It now stops only if the load does not repeat `--ids network`, which a dealt load never needed. Asking the other sites would not settle it, since most call their own source `omop` too.

## What held

| Trial | Result |
| --- | --- |
| Five sources of public data, 29,449 events: two of OMOP with the same patients, FHIR, Synthea, and MEDS made from MIMIC's demo. Rows were dealt at random into four shuffled parts. Between them came kills, restarts, repeats, whole replacements, an expiry, and 100 corrections: retractions, new values, other patients, restored rows and moves between sites. Once at one site, and once dealt. | Equal to the oracle in every field. |
| Then all were unloaded, erased and loaded whole. | At one site, a stop named the one row whose id had moved. Dealt, see above. |
| The real releases loaded those data sets, and 66 to 123 events of each were corrected or retracted: 0.3.0 at one site, 0.2.0 dealt, and 0.1.0 without MEDS. | No correction lost, and no event doubled or revived. What the oracle had beyond that were events of the corrected rows. |
| `--replace` with another zone; a change to `--ids local`; a row that leaves and returns; a dealt source that one site unloads; corrections in event files; a delta with a changed visit | Right, or a stop that names the cause. |

Counts of corrections differ by data set, since up to eight events of each kind of code were taken.

## Stops that were needless

- The first `--replace` of 0.2.0's dealt OMOP stopped because one site would keep 0 of its 2 events of `death`.
- After an unload, a corrected MEDS discharge stops the load as "corrected under an earlier release".
- A delta stops at any changed row of a table, so a warehouse whose open visits end must send that table whole each month. The manual now says so.
