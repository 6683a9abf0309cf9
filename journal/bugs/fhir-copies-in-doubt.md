# An older FHIR deletion or version silently won

**Found by** a model that tried faults which users report of other systems, and a model that followed up leads from reading the loader.

**How it showed.** In a folder of three exports with no manifests, a deletion beat the result's return. An amended result with a lower `versionId` was skipped. A deleted Patient stayed in cohorts by a result.

**Cause.** A tie went to the deletion, the `versionId` outranked all times, and a resource never needed a Patient that it named by id.

**Fix.** One export with an unordered deletion, or with copies whose versions and times disagree, is refused. Across loads that is a stop, and `--yes` goes by the times. A Patient's deletion stops the load if their resources still give events.

**What else was weighed.** A client's log has each export's time, but is no standard, and reading it would be a new format.

**Cost.** Three tests had pinned the old guesses or a silent load, and were changed. A Patient who is merely absent is still no stop, since exports may leave that type out.

**Test.** `ContradictionsTest`, and two examples in `fhir-rules.txt`.
