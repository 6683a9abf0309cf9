# One judge of corrections

## The problem

Three releases each taught a load to recognize more corrected rows, and testers still found a dozen ways to undo a correction with exit 0. The check had a filter for each format, table and option, and a correction that passed none was never looked at. One that any code called "met" was never looked at either.

## The rule

`CorrectionJudge` sees every correction of the load's source and of the sources whose place it takes. Each ends in one of two states.

- **Carried.** An event was left out for it. `CarriedCorrection` then merges three ways: the site keeps a digest of each field as the row had it, so it knows which fields the correction changed. Those stand, and the others follow the source.
- **Left.** The load stops at any new event with its patient and code. Afterwards the row is watched for by patient, code and date, until that has stopped a load.

A correction that comes after the comparison makes the site compare again, if it could matter. One that comes after the load meets a trace of its id, and gets 409.

## Options

| Option | Why not |
| --- | --- |
| Stop whenever a corrected row changes shape | A site that corrects open stays would stop most months, and learn to give `--yes`. |
| Watch a row that has left by patient and code for good | Each later result of that patient would stop a plain load. |
| Watch it by date for good | A warehouse that renumbers would stop each month at the row that it had repaired. |
| Refuse any correction of an unknown id that looks derived, and keep no traces | A feed's own ids can look the same, and may come in any order. |
| Keep every trace | A warehouse that renumbers would add a trace for each event each month. A whole load drops the earlier ones once they outnumber its events and a million. |

## Wrong guesses

- We first meant to renew all digests at each load. But if the source comes to agree with a correction, that field then looks untouched, and an older extract would undo it. Only the digests of fields that follow are renewed.
- For FHIR, likeness by any of a row's codes was too wide. An emergency visit that becomes a stay keeps its type, and its admission passed for the retracted visit. `ChangedLaterTest` showed that.
- We expected to delete the rules of `LateCorrections`. They run while a log entry is applied, so those of 0.4.0 must stay for its entries. The matchers of FHIR resources stay too, since they say which event is left out.

## What it cannot do

A row that returns with another id and also another patient, or none of its codes, has nothing that ties it to the old one. Nor is one caught that left in one load and returns in a later one with another date, or a row of an event file that changes its own id.
