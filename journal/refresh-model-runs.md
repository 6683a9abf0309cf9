# Long runs of the refresh model

Each seed of `RefreshModelTest` is one story of a FHIR server and one of an OMOP warehouse. The model now has both kinds of merge link, a record that is only referred to, deltas of bare changes, and a site that `add-site` adds.

| Seeds | Code | FHIR | OMOP |
| --- | --- | --- | --- |
| 7000 to 7079 | Before these changes | No result: Surefire ends a run after 25 minutes, before it reports | No result |
| 7100 to 7189 | With the links stored | 89 passed. 7125 showed [a date that did not move back](bugs/delta-leaves-dates-alone.md) | 90 passed |
| From 8000, stopped early | With dates moving back, and no allowance for them in the model | 41 passed. 8029 and 8047 showed the same across a merge, and 8045 [a dealt death](bugs/dealt-death-before-other-sites.md) that followed an outdated stay | 77 passed |
| 20000 to 20300 | With those four mended | 300 passed. 20101 showed [an old delta that undid a merge](bugs/outdated-survivor-undoes-merge.md) | 301 passed |
| 100 from 21000 | With that mended, and the stops for [rows in two loads](bugs/rows-in-two-loads.md) and [outdated resources](bugs/outdated-resource-moves-dates.md) | 100 passed | 100 passed |
| 17 from 22000 | With fewer retries for [late corrections](bugs/correction-during-refresh.md) | 17 passed | 17 passed |
| 44 from 23001 | With fewer still | 44 passed | 44 passed |
| 44 from 24001 | With the last of those changes | 44 passed | 44 passed |
| 20 from 25001 | With the [leads](leads/loading-again.md) mended | 20 passed | 20 passed |
| 20 from 26001 | With [stays matched by their own codes](bugs/correction-swallows-admission.md) | 20 passed | 20 passed |

Seeds 7125, 8029, 8045, 8047 and 20101 pass since their fixes. The four runs from 21000 to 24001 were meant to have 300 seeds, in four ranges 75 apart, and were stopped early because the code changed or time ran out. None of their seeds failed.

The model has no races, MEDS, wards or intensive care. Testers found the bugs there.
