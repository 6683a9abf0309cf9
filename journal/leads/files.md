# Leads on files and ATLAS

## Concept ids that were written from memory

No full vocabulary was at hand, so each id was compared with a published extract. None was wrong.

| Source | Confirms |
| --- | --- |
| The `concept` tables of the public data | 262, 8756, 8782, 9201, 9202, 9203, 581380, 581477, 1340204, 43530807 |
| MIMIC's demo, by the wards that it maps to them | 32037, 763903, 4149943, 4305366, 40481392; 38004515 as a ward |
| The visit tree in All of Us's workbench | 8717, 8870, 8892, 8920, 8971, 32036, 581379, 581381 to 581384, 581458, 581476, 581478, 42898160 |
| OHDSI's own texts, and other public code | 8883, 32220, 32760, 439224, 722455, 4148981, 4167217, 4210989, 4214956, 38004207, 38004279, 38004284, 38004285 |

All of Us's tree also has 581380, 581381 and 581383 under intensive care, so they are classed as that wherever a hierarchy says so.

## Open

- The random queries have no births tagged `table=person`, so `AGE BY YEAR` as written is always false in them. The ATLAS library covers it.

## Ruled out

- A vocabulary's `invalid_reason` of `NaN` is no reason since [NaN is no value](../bugs/nan-is-a-visit.md).
- The packed vocabulary is still unzipped by the JDK, but its own checksum and length cover a lost tail.
- A floating-point `concept_code` loses its `.0` in the vocabularies whose codes are whole numbers; the case `parquet-wall-times` has one. In others it cannot be told from ICD-9's `250.0`.
- Equal rows of Synthea or MEDS are one event. They have no key, and counts go by distinct instants, so no cohort changes.
- A move between two beds of one intensive care unit is a second transfer. The source gives it as one, and `FIRST` finds the entry.
