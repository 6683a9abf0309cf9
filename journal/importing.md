# Importing other formats, and files as people save them

Hospitals hold OMOP tables and FHIR exports. Five public data sets showed what an importer must survive, and GiBleed's published counts say whether it did.

## Ids come from the row and its content

The obvious id is the table's row id. GiBleed has 67,707 drug rows under 63,323 ids, so that would be a conflict, or lose 4,384 rows. The other obvious id is the event
file's, a hash of the content. It would merge a `drug_era` row with the `drug_exposure` row that begins it, and the report's events would no longer add up.
So the id hashes the table, the row id and the content. The price is that a row edited at the source becomes a second event, not a revision of the first.

## Read everything, then send

An event file streams straight to its site. A dealt data set has many sites, and streaming to all would hold a load open at each for the whole read, with every retry
starting that read again. So each site's events go to a temporary file first. A bad row then saves nothing anywhere. Sites still commit one by one, so a query in between
sees some shares and not others.

To deal a lab result by its visit's care site needs a join as large as the visit table. It lives in a mapped file, and 10 million OMOP rows load in a 128 MiB heap.

## Decisions that the data forced

- **2,649 of GiBleed's observation periods belong to nobody in `person`.** Loaded, they would turn 2,694 patients into 5,343. They are skipped, and counted.
- **MIMIC's `concept` table lists none of the standard concepts that its rows use.** Visit kinds and sexes therefore go by concept id, and an unlisted concept keeps its id as
  its code. The intensive care ids that MIMIC uses were checked against its care site names.
- **GiBleed's bleeds are SNOMED in one column and ICD-10-CM in another.** FHIR would carry either, so a row gives both as events. They share an instant, which a query counts once.
- **GiBleed's and Synthea's OMOP write midnight for an unknown time.** Moving that by `--zone Europe/Oslo` would put it on the day before, outside a period that starts that day.

## Guess nothing that has two readings

The separator is not sniffed from the data: the header is the line that names the most known columns, and the separator is the one that splits it so. `01/02/2024` is refused
even if a later row would settle it, since the file is streamed. `1,234` is decimal only where the separator or an earlier number says so.

Taking `NULL` for no value would have stopped an export with the id `NULL` from loading back. Exports already put a space before text that a spreadsheet would run, and that
space now also means "literal".

## The forgiving reader was slow for an unexpected reason

Reading a clean file of 10 million rows, in million rows for each second of the reading thread's CPU time. Old and new ran side by side on a busy machine, two or three runs each.

| Step | Strict reader | Forgiving reader |
| --- | --- | --- |
| First version | 2.7-3.1 | 1.6-1.8 |
| Cheap exits in trimming; a direct path for short decimals | 2.5-2.6 | 2.1-2.2 |
| No case-blind comparison with `NULL` | 3.0-3.5 | 2.3-2.6 |
| No precomputed table of white space | 2.7-2.8 | 2.5-2.6 |

We blamed the new checks, and the third step, which a first profile pointed at, gained nothing. A profile with `-XX:+DebugNonSafepoints` showed instead that `checkText`, which had
not changed, took nine times as many samples. Guava's `CharMatcher.whitespace().precomputed()` makes 65,536 calls to `charAt` on a UTF-16 string at start-up. The likely cause,
not confirmed in the compiled code, is that the JIT then compiles `charAt` for both kinds of string in every loop. Removing that call closed most of the gap; about 7% remains.

## FHIR is cut between resources, not between lines

At 3 to 5 million rows on a busy machine, FHIR took 12 µs a row and the tables 4.5 to 6. Half was JSON, and 17% was times with an offset, which missed the quick path for
ISO times. Handing lines to other threads would have refused pretty-printed files, which the reader took. But a closing brace, a line break and an opening brace never stand
inside one JSON value, so batches are cut there without parsing. The same 3 million rows then took 19 s for 37, with the same ids, and no less CPU. The price is a limit on
one resource's length, where attachments used to stream past.

The tables stayed on one thread. Their profile is flat, and the first number of a file settles the decimal mark of the rest. A quicker map from column names, which the
profile charged with 17 to 21%, moved those samples elsewhere and left the time as it was.

## Concept ids from memory

The visit concepts were first written from memory. Public code that lists them (All of Us's visit tree, N3C's and FinnGen's pipelines, OHDSI's MIMIC mappings) agreed with
those that it named, and showed eight that were missing. 763903, the trauma unit, was not confirmed. OHDSI's own scripts also showed many concepts with the code `OMOP generated`,
which would all have become one code.
