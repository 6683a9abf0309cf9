# Two sources shared a visit by its number

- **Found by** reading the code.
- **How it showed.** `IN THE SAME VISIT` joined a diagnosis of 2015 with another system's of 2024.
- **Cause.** A visit was known by its patient and id alone.
- **Fix.** Where another data set has the id on other days, the site adds the visit's first date to it, and later loads keep that (`VisitNumbers`). If most of the visits that both name lie on the same days, the systems share their ids on purpose, and none is parted.
- **Cost.** At a site with two data sets, a load is first written to disk, and its patients' rows are read. Not measured. Two visits with one id, a day apart or less, stay one. A lone late row that names another source's visit on purpose is parted from it.
- **Test.** The case `visits-of-two-sources`.
- **What was rejected.** Mixing the source into every key would part a visit from its corrections, and from a feed that names it.
- **What review found.** A delta of one late result was judged alone, and parted from its visit. Up to 1,000 stored patients now count too, and `--replace` joins such visits again.
- **What a tester saw.** A third data set's row joined the visit with the plain id, though it lay on the days of the one that was parted from that. It now joins the one on its days (`CorrectedRowsTest.aThirdDataSetJoinsThePartedVisitOfItsDays`).
- **What a lead showed.** Two data sets that loaded at once did not see each other's visits. The log now refuses a load with new visits if another's first load has brought some since it was compared, and the command sends it again (`RacingLoadsTest.twoDataSetsThatLoadAtOnceKeepTheirVisitsApart`). So of several such loads at one site, each may be compared once for every one that ends before it.
- **What failed.** At first every delta with a visit counted too. A tester showed that a load of 900,000 visits then never ended beside a feed of one-patient deltas. So 0.3.0 did not see a delta that was saved during another source's load.
- **A wrong guess.** Retrying only for a shared patient and id seemed to need the long load's visits in the log. They are there already, in its staged files, and stored rows know when they were born.
- **The fix for deltas.** Adoption reads the other sources' rows that were born since the comparison, and looks for their patients and visit ids in the staged files (`LateVisits`). It retries only if the outcome would differ: one id on other days, or two forms of one id on the same days. So two systems that share their ids on purpose do not hold each other up. Over 65,536 late visits, or a comparison older than the oldest snapshot, also retry. `aDeltaThatEndsDuringAnotherLoadKeepsItsVisitApartToo` and `butItsOtherVisitsDoNotHoldThatLoadUp` test it.
- **With kept rows** a delta replaces its patients, so at first no stored row counted toward the majority, and the lone late result was parted again. The rows of unlisted patients now count.
- **Corrections** have their own entry: [a visit split from its correction](visit-split-from-its-correction.md).
