# OMOP in the benchmark

## The problem

Hospitals hold OMOP and researchers bring ATLAS definitions, but every figure of ours came from flat events with two tags at most. An outside run on 53 million realistic rows found that release 0.3.0 could not answer a definition of one concept in 90 s. No benchmark of ours could have shown it.

## The data

The shares and sizes are those of that run's generator, which was SQL for DuckDB. They are guesses at a hospital's data, not measurements of one.

| Question | Chosen | Lost, and why |
| --- | --- | --- |
| Which patients, at which sites? | The outlines of the flat population, with a row for each event. Chronic patients and unequal sites come with them. | `load --deal` of one pooled folder. One machine would read everything, and the checker would have to repeat the dealing. |
| What is a pure function? | A visit, of the seed and its id. A correction then makes one visit again. | The whole patient: each correction would make 500 rows, or 200,000. |
| Where do concepts come from? | The definitions alone, which carry ids, codes and domains. | A second input with a concept table. Users have the library but not that. |
| Which concepts are broad? | A log-normal breadth, times one more than the number of concepts that definitions exclude from it. An excluded concept lies below an included one, so exclusions change cohorts. | A list of ids, which fits one library. |
| Observation periods | Each site has the same ones, so pooling is `DISTINCT`. | Each site its own. It is more real, but Circe needs them merged first, and the comparison would hold our rule for merging twice. |
| Files | Gzipped CSV, as members made on all cores. | Parquet. The product has no writer for it. |

## Checking

The reference evaluator needs events, and the generator makes rows. A second mapping from rows to events would be a second importer, so the checker passes sampled patients' rows through the real one, 250 patients at a time. It also uses the product's translation of definitions, and the network's vocabulary. So it checks storage, plans and matching, and Circe checks the rest.

Live writes go through the importer too, 512 at a time and ahead of when they are due. Each is imported as a person of its own, because the importer joins one person's visits into stays: a write must be the same in its block and alone.

The first run failed 12 of 40 answers. The checker was wrong: it expected a row of attrition for each stage, and the row "Has an exit date" is shown only if the count falls. A row that is left out is now read as the claim that nobody left.

A library has too few definitions for the rule that no text comes twice. They come in a seeded order without repeats until all have come. The warm-up asks 30 of those that are not kept back, so a kept-back definition is new to the nodes when it is timed.

A wrong guess: that an event's id follows from its row's id. It is a hash of the row's content, mixed with the source's name. So the first "corrections" reached no loaded event, and the checker agreed with them, since both saw new events. A unit test found it. A correction now imports the loaded rows too, for their ids.

## First runs

These show that the tools work. The 32 cores were shared with about a hundred other busy threads, so the times say nothing of the engine.

| Run | Result |
| --- | --- |
| 10,000 patients at 4 sites, and the full vocabulary | 5.5 million rows, 6.0 million concepts and 70 million ancestor rows, in 94 s with 8 threads and a heap of 1 GB. The files take 95 MB and 612 MB. They were not loaded. |
| The library's concepts in that vocabulary | Those with descendants have 15 at the median, and 68,000 at most. |
| `bench` on 1,500 patients at 3 sites, in all forms, under 1,100 events a second | 100 answers checked on every patient, and none wrong. |
| Circe on DuckDB 2.0.0, on the same files | All counts of 200 definitions were equal. |
| The reference on one chronic patient, of 282,000 events | From 0.2 to 7.5 s for a verdict, over 30 definitions. A large run should lower `--check-chronic`. |

DuckDB's tables are sorted by person, and it runs Circe's script with statistics. Circe and Halvern [treat ties differently](../docs/atlas.md), so on more patients a count may differ without a fault in either.

## Straight into a cluster

Billions of rows would need their files on disk, and three times that while they load. So `generate --dir` passes 400,000 rows at a time through the real importer, and sends the events as plain loads, under the ids and the source that `load` gives. The sites keep no record of the source, so no delta can refresh it.

The first version streamed events to the site as they were made, like the flat generator. Loads with many tags take turns at a replica, and each then spent its turn waiting for the importer. Now a load is spooled first, in about 150 MB.

## Not built

- Circe after live writes. The pool holds only the files, so `compare` refuses a cluster that `bench` has written to. It could ask on a snapshot from before the first write.
- Corrections of a row's concept, patient or site, which the flat stream has. `OmopWrites` pairs events by code, and would have to pair them by row and column.
- An OMOP turn in `bench/compare`.

## The mix of tags, against public data

This is 1,500 generated patients with the PhenotypeLibrary and 100,000 invented concepts. GiBleed and Synthea27 are made by Synthea, and the MIMIC-IV demo (Kallfelz and others, 2021) is 100 real patients of one hospital. Our copy of it has no measurements, and none of the three has a provider table.

A *variant* is a distinct combination of concept, source concept and type, with the status of a condition, the supply of a drug, or the unit, range and coded result of a measurement. Variants grow with the rows, so the last two columns are means over blocks of 400 rows of whole patients, taken in the order of a hash.

| Table | Data | Rows | Concepts | Types | Source concept | Provider | Time of day | Concepts in 400 | Variants in 400 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Conditions | Generated | 114,727 | 6,459 | 3 | 100% | 100% | 72% | 166 | 309 |
| | MIMIC | 16,441 | 979 | 2 | 100% | 0 | 97% | 68 | 74 |
| | GiBleed | 65,332 | 80 | 1 | 100% | 0 | 0 | 49 | 49 |
| | Synthea27 | 470 | 70 | 1 | 100% | 100% | 0 | 68 | 68 |
| Drugs | Generated | 84,953 | 9,637 | 3 | 100% | 100% | 73% | 146 | 319 |
| | MIMIC | 18,229 | 897 | 1 | 97% | 0 | 97% | 141 | 158 |
| | GiBleed | 67,707 | 113 | 2 | 100% | 0 | 0 | 51 | 89 |
| | Synthea27 | 883 | 79 | 1 | 100% | 100% | 0 | 50 | 142 |
| Measurements | Generated | 238,561 | 3,426 | 1 | 0 | 100% | 72% | 200 | 260 |
| | GiBleed | 44,053 | 55 | 1 | 100% | 0 | 0 | 34 | 34 |
| | Synthea27 | 10,040 | 132 | 1 | 100% | 100% | 0 | 50 | 50 |

Where the generator differs:

- **It has 2 to 8 times the variants.** Specialties, which the public sets lack, raise its figures to 377, 361 and 324. So it is a hard case for storage, and bytes an event that are measured on it are likely too high for such data.
- It draws a row's type, status and supply apart from its concept. In the public sets a condition has 1.0 to 1.3 variants over the whole table, and here 4.6. Drugs are nearer: 1.4 to 5.8, and here 4.1.
- 66% of its conditions have a status and 78% of its measurements a range. No public row has either.
- All its drugs have a supply; the public sets have one in 0, 51% and 89% of rows.
- Its measurements have no source concept, where Synthea's all have one.
- It leaves 1 to 2% of rows unmapped. MIMIC leaves 3% of drugs, and the other public tables none.
- It has no `visit_detail`, which MIMIC has, and no specimens or dose eras. Nothing is untidy but visits just outside the observation period.

The shares were not changed to match. The public sets are one intensive-care hospital and two simulations with under 140 concepts a table, and the aim is a network of whole hospitals.
