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

That model had no races, MEDS, wards or intensive care. Testers found the bugs there.

## The wider model

Before the loading command came to keep rows, each seed gained four stories: OMOP, FHIR, MEDS and Synthea. Three patients have all their rows within two weeks, in one of four zones, and rows come in any order. A delta has only what changed. Odd seeds are dealt. Events are corrected and retracted between loads, and in each story one command is killed at one of its requests.

The oracle is one first load of the final rows into another cluster, less what was corrected. It compares every field but the id. A load may stop only at a corrected event, a halved table, a missing Medication or identifier, or a Synthea row whose encounter has others.

Two things are not compared. One is which site holds an event. The other is a corrected admission, discharge or transfer after its stay has changed or a stop was overridden: one event of that code may then be missing for each such correction, but none may be extra. A fault that a first load shares cannot show.

### On release 0.3.0

All 16 stories of seeds 0 to 3 failed, 13 of them at a needless stop. To see what lay behind the stops, a copy of the test answered each with a whole extract. Of 32 stories, seeds 0 to 7, 19 still failed. Two of those were the model's own slip, an `--instead-of` at a site that never had the source. The other 17 had wrong events after exit code 0:

| Stories | What was wrong |
| --- | --- |
| 5 OMOP | Stored rows missed a provider who came late or changed specialty. |
| 1 OMOP, 1 FHIR | The sex of a patient with no birth kept an old date. |
| 3 MEDS | An admission and a discharge of two loads were not paired. |
| 2 FHIR, 1 Synthea | A row with no date was missing, though another load had what dates it. |
| 2 FHIR | Transfers to intensive care were missing or extra. |
| 2 FHIR | A stay was left without its admission, and an order was lost under `--yes`. |
