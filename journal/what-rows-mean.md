# What rows mean in files that people really have

## The problem

Thirteen inputs, each written after a public report or converter, gave wrong cohorts, ten of them silently. The rules had been written from the formats' specifications and from one release of one MEDS converter.

To cover each kind, we read the event configurations of MIMIC_IV_MEDS (0.0.7, 0.1.3, 0.2.1, 0.3.0 and its main branch), eICU_MEDS (0.0.2, 0.2.1, 0.4.0, main), OMOP_MEDS (0.0.10, 0.2.0, main) and meds_etl, the schema of MEDS 0.2, and copies of HL7's CumulativeMedicationDuration. No real MEDS data set was at hand, so every input in the tests is invented.

## MEDS

| Question | Choice | What lost |
| --- | --- | --- |
| Is `A//B` a vocabulary and a code? | Only if the vocabulary is well known and the code has a code's shape, or the metadata says so. | Splitting every such code: MIMIC writes `HCPCS//` before a description, and `LAB//creatinine` is no vocabulary's. |
| Which parents are events? | All but ICD's and LOINC's groups, and the data set's own codes. | Taking all: today's converters list every ancestor, and the code without its unit. |
| `RxNorm//1503297//start` | The metadata's concept, if its `concept_id` is that number. Until 0.7, OMOP's converter wrote ids there. | Reading it as an RxNorm code, which would name another drug. Without metadata it still is read so. |
| A start and an end | One span. An end with no start keeps the standard code. | Giving ends no standard code at all. It is simpler, but loses what began before the extract, and gives no span. |
| Which start does an end close? | The one with its order's or visit's id. Among those, in turn if all have ended, or else the latest. | Always the latest: an infusion that ends as the next starts got the length of both. Always the first: a diagnosis that never ended took the next one's end. |
| A dose that was not given | A list of words that say so. | A list of words for a dose that was given: other converters have a route or a unit in that part, and would lose every dose. |
| `SNOMED/184099003` | The birth, unless the patient has `MEDS_BIRTH`. `SNOMED/3950001` also yields to rows of over a year before it. | Deciding by `dataset.json`, which shards named alone do not have. Always a birth: a delivery on a mother's record would make all her earlier dates placeholders. |

A code with two slashes keeps its event as written, beside the standard one, because 0.3 promised that code.

Rows with no key were settled in the order read. That showed only once deltas had to equal a first load. `KeylessStays` now orders the rows of stays first.

## Text

A number may now have any unit that `UnitNames` knows, and grouped digits. Taking any word for a unit lost: "3 colonies" and the stage "3C" are no measurements. `1,250` has two readings. A column of numbers refuses it, but one odd result must not stop a load, so the stated or usual decimal mark decides. That is a guess, and wrong for a decimal comma with three digits in a file with commas or in FHIR, unless `--decimal comma` is given.

In OMOP's `value_source_value`, a bare number still gives no value, since whoever made the table could have converted it. One with a unit does.

## FHIR

- **Lengths** follow CumulativeMedicationDuration: a supply counts for each allowed fill, and its last day is the start plus the days less one. Unlike that library we take a stated end first, and divide a quantity by a dose only in the same unit, since 30 tablets of 5 mg are not six doses. `validityPeriod` gives no end: it says how long a pharmacy may fill the order.
- **A visit's reasons** are events under `REASON:`. A tag would have changed no id, but has no prefix search and no `UNDER`, an event holds only 32, and a ward may have no event to carry it. A plain code would count a suspicion as a diagnosis.

## Many codes

An event lists all codes of its row, so that rows can be counted. The limit of 64 made larger rows fall apart. A row's own id in place of the list would not serve `EXCEPT`, which needs the codes. So the limit is now 4,000, and a larger row is refused.

## Parquet

Hardwood's rows come in batches of at least 16,384, whatever their size. Reading one row group at a time lost: a common writer's default group has a million rows. Each column of text is now read apart, in batches of about 1 MiB by the footer's sizes. Hardwood 1.0 also took a struct's field for a column of the same name, which 1.1 does not.
