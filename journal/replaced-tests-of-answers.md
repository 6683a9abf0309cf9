# Changed tests of notes, tags, the page and the checker, after 0.3.0

A model that wrote none of these changes compared each with the test that it replaced, by reading both.

| Test | What changed | Verdict |
| --- | --- | --- |
| `BlurredProbesTest.theyKeepNoFilterOrNumberOfTheQuery` | A tag's value is now a probe for a `counts` token. | Right by the contract, which wants a mistyped tag named. All other probes must still be equal, and a new test demands one probe for each value and none for a number. On a cluster, a tag of one patient looked like a tag of none. |
| `WorkbenchMishapsTest.onAPhoneTheAgesLabelsDoNotOverlap` | `onAPhoneNoCountOfAChartIsCovered` replaces it. | Stricter for rows: it checks the label, the count and the screen's edge. Neither checks the labels of the years' columns, which are drawn past 12 years. |
| `WorkbenchOutageTest.aWaitOutlastsANewToken…`, `WorkbenchTest.aRevokedToken…` | They press "keep my query". | As strict. No assertion changed, and `anotherTokenFindsNothingOfTheLastOne` covers the other button. |
| `LargeReadTest.codesThatRecurInEverySegment…` | Deleted. | Right. It demanded that a listing skip series, which cut real OMOP short. `ViewCheck` demands every code, and `CodeSearchTest` that the nodes outlive 1.2 million series of free text. |
| `RandomData` | It draws three more tag keys. | As strict, and it now reaches the index. Each key is drawn less often. |
| `CodeTotalsTest` | It follows renamed fields, and has a new test. | As strict. |
| `CodeSearchTest.aCountsTokenCannotTellRareTextFromNone…` | Its last line allows notes, but none with "unit" or the rare unit's text. | Looser in form, and right: site b lacks the code, which must now be noted. The note that would leak has both words. |
| `DataChecksTest.notesNameBounds…` | A comparison with a tag that an event lacks has a note. | Right by the contract. It demands exactly one note, so a false one on bounds still fails. |
| `ArchitectureTest`, `ViewCheck` | `CodeVisitor` joins storage's API, and every event that it is given is checked. | The list grows by one interface. `ViewCheck` is stricter. |
| `ListTimelines`, `work.txt` | Estimates have a steady hash. | As strict. The tolerance is unchanged, and no figure rose. The hash ignores a filter's own fields, so filters of one code now share an estimate. |
| The checker, on issued tokens (fdb84bf7) | Their refusal is excused while most sites may be unconfirmed. | The rule is the manual's, and needs that refusal's own words. **It was too loose**, since a fault of one ledger node set it off. [Mended](bugs/checker-excuses-one-ledger-node.md), also for the upper bound. |
| The checker, on a correction's other site (7bab703a) | That site may be missing only while the correction is open. | Right by the manual, and stricter than the excuse before it. It ends at the first acknowledgment or withdrawal. It had the same fault, and has the same fix. |

That model itself changed the data of `BlurredNotesTest`. It compares all notes of two codes that only site a had, so the new note on a lacking code failed it by chance, as each code's secret number fell. Site b now has both codes too. No assertion changed.

## What the same model tried on clusters

- **The index of tags.** Release 0.3.0 loaded 20,229 patients of OMOP over three sites. Then came 13,500 writes that retracted rows, changed their codes, dates and tags, or added rows with further values of a tag. The last 4,500 were sent to each release separately. 79 ATLAS definitions and 170 random filters ran on three snapshots. All 747 answers had the same members and index dates in both releases, or the same refusal (57). Twelve agreed with `verify`.
- **Clean data.** Five public data sets were dealt over three sites, and each had a negation of its 100 commonest codes. GiBleed and two sets of Synthea got no note. The ten patients of FHIR got the older note on a site whose latest event is early. MIMIC got a note on a lacking code in 2 of 100 queries, and only with a `counts` token.
- **Old snapshots.** After a silent feed was filled in, the snapshot from before lost its note. A code that was written later got a note on a snapshot that lacks it. [The manual](../docs/results.md#notes) says that these notes go by the latest totals.

## Two timings

`ReferenceTest.aLongWindow…` and `DenseHistoriesTest.aLargeCountOfSharedInstants…` compared a first run with a second. Once the first was quick, loading and compiling the code was most of it. Each side is now the least of three runs. The data and the factor of 3 are unchanged.
