# Leads on loading again

From reading the code and not run, unless a line says otherwise.

## Ruled out

- A feed's own event with an id of 14 characters that 0.2.0 retracted stops each `--add` until one `--replace`, which the stop names. Nothing stored tells it from a data set's row.
- Two needless stops of `--deal` lose nothing: `--instead-of` at a site that never had that source, and `--replace` when only one site's share halves.
- A merge does not move what 0.2.0 corrected of a resource with one event until a load has that resource. Nothing stored says whose event it was, and the upgrade's reload has every resource.
- An HTTP write that is repeated after the file which corrected it was unloaded is saved. The unload has erased the id, so the site cannot tell it from a new write, which it must not acknowledge and drop.
- A write below an extract's revision does get a hold (`Hold.of`; `TwoHoldersTest.aWriteBelowAnExtractsRevisionHoldsItToo`).
- A corrected birth [stays with the merged record](../bugs/fhir-merge-leaves-correction.md). Moving it would give the survivor two, and retracting it would lose an acknowledged write if the merge is undone.
- A stay whose admission was retracted while it was open gets its discharge. A retraction names one event, and a first load less that event has the discharge.
- `labs-q4-of-2024.csv` is refused as a shard, with the advice to rename it. Passing it would also pass one shard of 2,024.
- A correction by an id that its event no longer has at that site, after `--instead-of` or during a `--deal` that moves the row, counts from the next load. It is a write that came after the load, to an id that was gone.
- `unload --source legacy` goes by the shape of an id, since 0.1.0 stored nothing else. `--instead-of legacy` lists those events first, and the manual says how to keep one.

## Settled

- Shown, and mended: [a birth that changes](../bugs/birth-changes-apart.md), [a visit and the row that dates it](../bugs/visit-and-row-change-apart.md), [a retracted transfer](../bugs/retracted-transfer-returns.md), [a discharge and a later ward](../bugs/discharge-before-later-ward.md) and [the repeat of a dealt delta](../bugs/repeat-of-dealt-delta.md).
- Shown, and mended: [a ward's dates moving back](../bugs/ward-with-no-code.md), [a folder of exports](../bugs/folder-of-exports-undoes-one.md), [two first loads at once](../bugs/visits-of-two-sources.md), [a plain reload's 29 events](../bugs/reload-moves-date-past-retraction.md) and [merge links in the heap](../bugs/merge-links-fill-heap.md).
- Shown, and among the known issues: [a retracted row of which only the id is left](../bugs/old-retraction-of-changed-row.md).
- [Older exports](../bugs/fhir-older-export-wins.md), [a second name](../bugs/instead-of-undoes-correction.md), [a new site](../bugs/new-site-takes-old-version.md), [a retracted death](../bugs/retracted-death-hides-later-one.md), [a death in `person`](../bugs/person-apart-from-its-tables.md), [wards](../bugs/delta-misses-stored-visit.md), [a third data set's visit](../bugs/visits-of-two-sources.md), [a ward with no code](../bugs/ward-with-no-code.md), [dates that did not move back](../bugs/delta-leaves-dates-alone.md) and [a forgotten file](../bugs/late-copy-of-a-file.md).
- [The heap that visits, deaths and corrected resources take](../bugs/findings-stall-replica.md).
- [Loads at once](../bugs/holder-lost-in-a-race.md), [dealt deaths](../bugs/dealt-death-before-other-sites.md), [a merge's stays](../bugs/merge-keeps-two-stays.md), [dates alone](../bugs/delta-leaves-dates-alone.md) and [unknown identifiers](../bugs/fhir-unknown-identifier.md).
- `--replace` undoing a file's corrections, contained resources, a deletion under a corrected first id, and a merge that leaves a corrected event: each has its file in `../bugs`.
- An Encounter with a date alone for its end, sent again without its timed events, keeps its stored times by the fix for [deaths](../bugs/fhir-delta-moves-death.md).
- `unload` of a data set also takes back the corrections that were loaded under its name. That is meant: they were acknowledged to that source.
