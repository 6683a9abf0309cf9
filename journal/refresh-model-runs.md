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

### On kept rows

The code changed between these runs, and most were cut short to take the next build. No run was long.

| Seeds | Stories | Failed | Why |
| --- | --- | --- | --- |
| 0 to 8, tables | 27 | 8 | 2 for fault 1. In 6 the model changed from `--site` to `--deal`, which is rightly refused. |
| 100 to 107, tables | 24 | 2 | Fault 1, and a stop after an unload that the model did not yet allow. |
| 200 to 219, OMOP and Synthea | 40 | 1 | Fault 7. |
| 0 to 11 and 20 to 49, FHIR | 42 | 5 | Fault 2, fault 3 twice, fault 4, and a new stop that the model did not yet allow. |
| From 300 and 310, FHIR and MEDS | 10 | 4 | Fault 3 three times, and fault 5. |
| From 1000 and 1100, all but Synthea | 33 | 8 | Fault 3 three times, fault 5 four times, and fault 6. |
| From 2000 to 2500, with 1, 2, 4 and most of 5 mended | 41 | 2 | Fault 3. |
| From 2600 to 2800, with all but 3 and 7 mended | 34 | 2 | Faults 3 and 7. |

An earlier pass over seeds 100 to 109 showed that the model was too strict in two ways. A delta may stop at a new row of a corrected one's patient, code and date. And a correction may follow a row whose borrowed date has changed, with no stop.

| Fault | What went wrong, with exit code 0 | State |
| --- | --- | --- |
| 1 | MEDS rows that tie in time were settled in file order, so a late admission lost its discharge. | Mended |
| 2 | After `--instead-of`, undoing a merge doubled a corrected and recoded resource. | Mended |
| 3 | A `--replace` with an empty `Medication`, `Substance` or `Location` file kept the earlier ones. | Mended |
| 4 | A retracted discharge that had moved to another Encounter came back once the kept rows were lost. | Now a stop |
| 5 | In MEDS, a correction took other events of its patient with it. It came with the fix of fault 1, and in part from pairing ids with an earlier release's. | Mended |
| 6 | After `--instead-of`, a retracted resource came back when it was filed under another patient. | Mended |
| 7 | A Synthea row that waited for its encounter was dropped by another row of that encounter. | Mended |

For each fault but the first, a seed that had failed was run again and passed. No new seed has run since the last two fixes. The first seeds of fault 1 tell other stories since the model gained steps.

### After the last fixes

On 9c101b82, new seeds from 3000, 3100 and 3200 ran once each, for twelve minutes side by side: 101 stories in the four formats. None had a wrong event, and 1 failed. In Synthea's seed 3005, a dealt delta had to resend all rows to a site that lacked an earlier load, and stopped at a corrected row where the model allows no stop. Nothing was saved. The site took an earlier delta's row for [one of this delta](bugs/half-saved-deal.md), and the seed passes since that was mended.

The upgrade checks below ran again on that commit, from each release, dealt, and through all three. Every folder opened whole and kept its pinned cohorts, and later deltas and a second reload gave the expected events. The `REASON:` events of a retracted visit were gone. From 0.1.0, a visit whose event was corrected stays a stay of its own, where an uncorrected one is joined.

### An independent run

Each seed ran once, in batches of five that took 9 to 12 minutes on a busy machine. A seed is six stories.

| Seeds | Code | Stories | Failed |
| --- | --- | --- | --- |
| 40000 to 40014 | 4d3600a4 | 90 | 0 |
| 41000 to 41014 | b7bfd9ec | 90 | 0 |

The model missed the five faults of [the test beside it](testing-refreshes.md). The second commit has the first fixes of those. Only the usual seeds have run since the later ones.

### Beside the model

**Upgrades.** The real releases 0.1.0, 0.2.0 and 0.3.0 each loaded every format that they read, with rows whose meaning has changed since. Of 55 like patients, each had one event corrected or retracted, or all, or none. The upgrade then took the whole reload, later deltas and a second reload. So did a dealt load of 0.3.0, and a folder that had gone through all three releases. Pinned snapshots kept their cohorts throughout.

That found three faults, all since mended: a retracted sex and a corrected admission of 0.2.0's FHIR came back, and a visit's reason was left out with any one corrected event of it. In the last run from 0.1.0, a FHIR visit that had been retracted whole still gained its `REASON:` events.

**An operator's day**, on real processes, with public data sets cut into a base and six monthly deltas, of which one row in 20 came late. Each run ended with the events of one first load.

| Trial | Data |
| --- | --- |
| The deltas alone | GiBleed and Synthea's FHIR, at one site and dealt; MIMIC's demo |
| 25 commands killed at random moments | Synthea's OMOP |
| A folder that was lost, stale, cut short, damaged or copied | Synthea's OMOP. Each such delta was refused, and saved nothing. |
| A site restored from before later deltas, or before the first load | Synthea's FHIR and OMOP |
| A site killed during a dealt delta; two commands at once | Synthea's FHIR |
| 804 retractions during loads | Synthea's FHIR. Two dealt loads were refused for a correction that crossed them. |

Of some 45 names, addresses, notes and identifiers planted in the inputs, the kept rows had two in the clear: the text of a normal range that was no range, and an identifier that was a resource's only name for its visit.
