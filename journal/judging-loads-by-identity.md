# Judging loads by hidden identities

## The problem

Testers found 39 loading bugs in 0.4.0 that `RefreshModelTest` had passed. It never withdrew, restored or changed format, and its oracle followed event ids, so it expected what the product did.

## The design

A model that wrote none of the fixes wrote `IdentityModelTest` from the promises and the manual, without reading the loading code.

- **Identity.** Each birth, death, result and stay has a number that never changes. It is hidden in the time of day, or in a birth's year. A tag would not pass through OMOP, and a date of its own would rule out strangers with one patient, code and date.
- **The oracle** knows what the source last gave, and what people corrected. It predicts each event's code, patient, date, value and end, a result's visit, and who is listed.
- **Stops.** A stop must save nothing. One in a plain month fails, unless that month touches a corrected row, brings one that cannot be told from it, merges a withdrawn patient, or halves a table.
- **`--yes`** gives up only the corrections whose ids the command has shown. All others are still judged.

## What it finds in 0.4.0

Seeds 0 to 31 all failed against that build, one only because it has no `unload --deal`. Two bugs struck early and hid the others, so 29 more seeds ran on a copy with those two checks off. They all failed too.

| Cause | How it showed |
| --- | --- |
| A load proceeds unless a recognizer objects | Retractions undone by a new id or format; waiting parts and late corrections that missed; a new code without the corrected value |
| FHIR ids pass to other events | A death took a birth's id, and an old retraction removed it |
| Folder and sites are reconciled silently | A lost folder dropped `--visits` (in the copy) |
| Withdrawals name ids, and merges join ids | A withdrawn patient was listed under the survivor |
| Erasure | A load stored an erased patient |
| Guards test options, not effects | `--instead-of` took a delta, and `--replace` a filtered export (in the copy) |

Those runs did not show an erasure's retraction swallowing another patient's event, nor the bugs of restores and retirements, although the model has those acts.

## What it found after the fixes

Seeds 0 to 85 found seven bugs, which `IdentityFindsTest` keeps. With those situations left out, 48 of the seeds 1000 to 1048 passed, and the other gave `RefiledRetractionTest`. A seed took 7 to 31 s on a busy machine, so the aim of 200 was missed. Only CI's four seeds have run since the seven were fixed and their situations put back.

## What it cannot find

It has no `--ids`, so it misses a restore that forgets them. It also has no Synthea or MEDS, joined stays, undated rows, panels, tags, killed commands or older snapshots, and does not query during a load or search files after an erasure. Its corrections are of whole rows, over HTTP. `RefreshModelTest` stays for the formats, stays and dates.

## Wrong guesses

The first runs failed on the model's own mistakes. An id is unique only within its site. A merged person keeps one death of two. Two records that were each withdrawn each need `--undo`. A delta's new row with a corrected row's patient, code and date may rightly stop. A stop that advises `--instead-of` must get that, not `--yes`.

`withdraw --erase` took about half of each run, waiting for the nodes' files. The model now orders the erasure through the client, and waits only for the exports.
