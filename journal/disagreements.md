# Where the documents of 0.2.0 disagreed

A model listed 30 places where the manual differed from the brief, the contract or itself. Another read how each stands, in the manual and in [the bugs' files](bugs).

| | Subject | How it ended |
| --- | --- | --- |
| 1 | A forced expiry breaks the 7 days | A limit. It takes an admin's `--force`. |
| 2 | Busy sites named as missing | [Mended](bugs/busy-site-named-missing.md). |
| 3 | A site is missing after ledger nodes restart | **Open**, as a known issue: a restart [cannot be told from a rollback](bugs/restart-looks-like-rollback.md). |
| 4 | A `forgotten` site has no upper bound | Stands. Such a site may know anyone, so any bound could be false. |
| 5 | Mixed units and `UNDER` are refused on 0.1.0's snapshots too | **Stands.** It is a refusal, and never another cohort. |
| 6 | Sending 0.1.0's files again | [Mended](bugs/file-misses-former-spelling.md) for padded or unnormalized text. With the columns `end` and `tags`, a row without an id is [no longer doubled](bugs/first-release-file-doubles.md): it is refused as one with an id is, until it has a higher revision. |
| 7 | A repeated part after a retirement, or while a site is unconfirmed | A part that was taken gets its outcome again; one that newly names a retired site gets 409. The wait for an unconfirmed site goes with 3. |
| 8 | Late FHIR loads | [Mended](bugs/fhir-older-export-wins.md). The last load wins only where the input has no version or time. |
| 9 | A changed row beside its correction | [Mended](bugs/changed-row-beside-correction.md): the load stops. |
| 10 | Stays and visits across loads | Mended: a load that has part of one stops, and says what to send. |
| 11 | Rows that are not saved | The columns that are not loaded are a limit. **Still skipped,** each with its reason in the report: periods of people with no other row, FHIR codes that are only text, and resources with a `modifierExtension`. Parts of a saved resource went [unsaid](bugs/fhir-parts-dropped-unsaid.md). |
| 12 | Date-only ends | [Mended](bugs/its-end-a-day-late.md): they hold their local day. |
| 13 | Partial births | [Mended](bugs/vague-birth-in-an-or.md). |
| 14 | One code for a concept | A code and its `OMOP:id` match each other, in [searches](bugs/search-misses-concept-id.md) too. Prefixes and tags still match stored text. |
| 15 | ATLAS departs from Circe | Mended in part, in the `atlas-` files. What is left is in [the manual](../docs/atlas.md) and the known issues. |
| 16 | Units and typos for `counts` tokens | A limit, which [guards against a leak](bugs/note-reveals-one-value.md). |
| 17 | `"withheld"`, and rough search counts | The manual explains the word. A search's counts are not a cohort's. |
| 18 | What a summary holds | A limit. |
| 19 | Ten seconds | The client's share is [mended](bugs/client-builds-a-tree.md). Full size was not run again. The 7 s for a large body's token check is [mended](bugs/large-body-outlasts-limit.md). |
| 20 | Further limits | They stand. |
| 21 | Errors with no code, and unknown keys | [Mended](bugs/unknown-admin-fields.md). The table of errors has the 431. `wrong_site` stays 503, since another address may be right. |
| 22 | An export without the ledger | [Mended](bugs/stale-backup-and-export.md): it has every acknowledged write, and names the corrections that it leaves out. |
| 23 | The index of an OR | Stands. The two agree unless a branch excludes the patient, and then that branch has no match to give. |
| 24 | Promises that no page restated | Restated in the pages on promises, HTTP and loading again. |
| 25 | A revoked token reads status without the ledger | **Stands**, at a node that missed the revocation and cannot reach the ledger. Refusing there would blind every issued status token during the outage. It reaches no patient data. |
| 26 | Unaudited refusals | A request that is refused before its snapshot reads nothing, and the promise now says so. A rebuild's gap is lost data, and shows. |
| 27 | Minority failures | Groups of five are [mended](bugs/five-replicas-elect-nobody.md). The ledger's wait is 3, and the runbook lists it. |
| 28 | Service resumes | See [the fault runs](../docs/promises.md). |
| 29 | Retry advice | The clients [take `overloaded` elsewhere](bugs/overload-refusals-final.md) again. The manual says that `daily_limit` lasts until the next day. |
| 30 | Formats, bytes an event, times in requests | The manual agrees with itself: "only" is excepted, an event takes 14 bytes, and a request may name the site's own stretches. |
