# Leads on answers

## Open

- **`AS WRITTEN` builds whole events** wherever it needs ends. On a busy cluster, one patient of 50,000, 100,000 and 200,000 amended rows took 2 to 3, 3 to 5 and 5 to 7 s. So it is linear, but slow. It [showed no sign of work](../bugs/dense-read-shows-no-work.md) meanwhile, which is mended.
- **An inner `ALL WITHIN` that holds an OR of sequences or a third limit** still [doubles the plan with each OR](../bugs/nested-all-within.md), and about a dozen are refused as `too_costly`.

## Ruled out

- **`NOT SITES OF` periods** is accepted, as it only asks whether there is one. On a cluster it gave the count of plain `NOT`, and `AT LEAST 2 SITES OF` was refused.
- **Coverage as written counts ruled-out rows.** By reading, the definition reads them too, so they belong there.
- **Ties and several deaths in ATLAS, and notes by the latest totals,** stay limits that the manual states. Circe has no one answer for the first two.
- **The study forms on real stores** had no seeded test, nor had the analyzer's rewrites. `StoredStudiesTest` and `EqualQueriesTest` now try them, with tags, rows as written and rows of several codes.
- **Old text in a third spelling**, neither NFC nor NFD. Sites now [normalize what they have stored](../bugs/padded-patient-split-at-upgrade.md). On a cluster that both releases had filled, each of four spellings found such a code, prefix, unit, tag key and value. Only `UNDER` a code that an old vocabulary spells so needs that spelling, until the upgrade has loaded the vocabulary again.
- **A period that ends after the year 9999 counts as open.** No time or date could show its end, and no event can follow it. The manual now says so.
- **The history checker's brute force** writes only times in UTC and already keeps an open end open, so the changed meanings do not reach it.
- **A changed event that is sent in binary with its mark** loses its stale tags like any other. `WritePathTest` now tries it.
- **A correction with a `standard_id` and no mark** is stored as it is stated. Every export marks such a row, so only its sender can have removed the mark.
- **`includeMapped` is refused without a hierarchy** only if the vocabulary has no link of any kind, "Maps to" included. It would otherwise quietly find the concept alone.
- **A definition that R parsed by `jsonlite::fromJSON`** has its lists turned into tables and its short ones into scalars. A tester saw 203 of 1,100 refused and none changed. The manual names `read_json`.
- **The reading of `UNDER`** ends with a note on the codes that map into the set.
- **Bounds just after `--replace` or `unload`, and with two sites missing.** On a cluster of four sites, 72 incomplete answers held the exact count of their snapshot, and their certain members were members.
- **`AS WRITTEN`** gave Circe's rows and attrition for 1,200 random definitions on untidy data with backward rows and vague births, wherever Circe's own SQL ran.
- **A tester's brute force differed on 24 of 530 queries.** Its seeds were not kept, so its generator was run again, and 39 of 430 differed. It was then taught the contract's rules one at a time. Each of the 39 goes with the rule on vague births (17), on ends that are dates alone (21) or both (1), and then has the engine's index and attrition. The other 391 agreed as it stood.
- **The same 40 patients in OMOP, FHIR, Synthea and MEDS** gave the same codes, times, values, units and ends on a cluster, but for each format's own code of a visit. Six queries had the same members.
- **ATLAS with several deaths, and births that differ between sites.** Of 300 random definitions, Circe's SQL ran for 286, and 2 differed. Both nest a count in `Death`, whose rows Circe gives one id for each person, so that it adds up their counts. OMOP allows one death, so there is no right answer to copy. The manual now says so, and that either of two sites' sexes passes.
- **`CODES OF` counts a concept twice** if one site stores its code and another its id. They are two codes; `AS WRITTEN` counts concepts.
- **A comparison of a tag, and `TIMES`, read only its first value.** No loader repeats a number, and the manual now says so.
- **`IN THE SAME SPAN OF` without `BY DAY` is never taken for monotone**, and rightly: `StrayEventsTest` finds wrong cohorts once it is. The lead on clipped periods is [an open bug](../bugs/clipped-period-never-certain.md).
- **A cluster of 40 sites**, with one of its 150 patients at all of them, gave that brute force's index and attrition for 250 queries under random strategies. Witnesses, leads, blurred times and pieces were each chosen over 20 times.
