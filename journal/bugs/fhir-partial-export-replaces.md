# `--replace` took a partial FHIR export for a whole one

**Found by** a model that read Bulk Data's change log beside the code.

**How it showed.** Two loads removed stored results and exited with 0. One export listed its errors under `outcome`, as version 4 does. The other was a delta that had been asked for by POST, so its manifest showed no `_since`.

**Cause.** Only `error` was read, and only the request's URL could show a delta.

**Fix.** Both lists are read. A search whose pages all name a next one counts as partial too. `SignsOfDelta` compares the export with the kept resources, by type. It calls a resource old if it is unchanged, or dates from before the last export. The load stops if the old ones are fewer than those that it would lose, and fewer than those that are newer.

The first rule was "all its resources postdate the last export". That misses a delta whose `_since` overlaps the last export, or that has one result which was entered late. "None is unchanged" would stop every export of a server that makes new ids each time.

**Cost.** A whole export needs `--yes` if most of a type was really replaced by newer resources. The first `--replace` after an upgrade has no kept resources to compare with, so only the stop for a halved table guards it.

**Test.** `KeptResourcesTest.replacingTakesAnExportOfOnlyNewResourcesForADelta` and the next, and `WholeInputTest`.
