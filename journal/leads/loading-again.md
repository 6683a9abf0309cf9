# Leads on loading again

From reading the code, and not run.

## Open

- An export that is older than a source's very first, whole one brings back resources that were deleted between the two, unless that one had `--replace`.
- The model showed two needless stops of `--deal`: `--instead-of` at a site that never had that source, and `--replace` when only one site's share halves.
- A date alone that is no death only moves on. If the timed event that moved it goes, it stays where it is on its date until `--replace`. With `--deal`, a death does too if the load has nothing of its patient but a deletion.
- A row with a date alone does not follow the start of a ward that has no code, if that came in another load.
- A folder of several exports is as new as its newest manifest, so an old export inside it is not seen as late. That matters only for resources with no version or time. Two of its files with the same bytes count as the first.
- A merge does not move what 0.2.0 corrected of a resource with one event, until a load has that resource.
- Two data sets that are first loaded at the same moment do not see each other's visit ids until one is replaced.

## Ruled out

- A correction by an id that its event no longer has at that site, after `--instead-of` or during a `--deal` that moves the row, counts from the next load. It is a write that came after the load, to an id that was gone.
- `unload --source legacy` goes by the shape of an id, since 0.1.0 stored nothing else. `--instead-of legacy` lists those events first, and the manual says how to keep one.
- A renumbered row that 0.2.0 retracted comes back under `--yes`. That release kept neither its patient nor its code, so only the user can tell.

## Settled

- [The heap that visits, deaths and corrected resources take](../bugs/findings-stall-replica.md).
- [Loads at once](../bugs/holder-lost-in-a-race.md), [dealt deaths](../bugs/dealt-death-before-other-sites.md), [a merge's stays](../bugs/merge-keeps-two-stays.md), [dates alone](../bugs/delta-leaves-dates-alone.md) and [unknown identifiers](../bugs/fhir-unknown-identifier.md).
- `--replace` undoing a file's corrections, contained resources, a deletion under a corrected first id, and a merge that leaves a corrected event: each has its file in `../bugs`.
- An Encounter with a date alone for its end, sent again without its timed events, keeps its stored times by the fix for [deaths](../bugs/fhir-delta-moves-death.md).
- `unload` of a data set also takes back the corrections that were loaded under its name. That is meant: they were acknowledged to that source.
