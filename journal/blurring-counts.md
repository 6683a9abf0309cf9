# Blurring counts

## The problem

Hiding counts under 11 hid nothing: `A OR rare` less `A` gave the rare count exactly. And zero differed from "fewer than 11", so prefixes could spell out one patient's free text.

## The noise

Fresh noise for each request averages away by repeating it. Noise fixed by the members alone is the same for `A` and `A OR absent`, so an unchanged answer proves a zero. Noise fixed by the query alone falls to rewording.
So there is one part of each, from -5 to 5. Bounded noise keeps an incomplete answer's bounds true with a margin of 15, which a Laplace tail would not.

- **Members** are a sum of hashes of their names. Parts of a query add up, and it needs no list. Patients' numbers would be cheaper, but differ among gateways.
- **Meaning** is a hash of the checked tree, with order kept only in a sequence. Dropping absent codes from it first looked like a defence against rewording. It is a leak: the noise would then change exactly when one patient has the code.
- **The key and the day's 500 queries** come from one ledger command, so they hold over all gateways and restarts. A bucket at each gateway would give 500 for each gateway and each restart. Only blurred queries pay that round trip.

## The other ways to ask "does anyone have this?"

With counts blurred, `unmatchedCodes`, notes and unit errors each still answered it exactly, for any prefix or tag.
Filtering what came back was the first idea. It fails, since *whether* a note appears is the leak, and a unit is reported with only one of its codes.
Instead the questions are changed before they are sent: each is put only of the common codes under it, without the query's filters. Rare units then come back under one name, so a mixed comparison is still refused.
The price is that a mix within a rare code goes unrefused for such a token, and that a rare code is listed as unmatched.

Search first filtered each *result* for such a token. A later look-up of prefixes then told which rare vocabulary codes were stored. So search now never sees rare codes at all, and a new feature cannot leak them.

## What averaging gains

`experiments/answers/averaging.py`, on a cluster of its own: 60 secret codes, half with no patient and the rest with 1, 2 or 5. Each pair of queries is a cohort of 120 with the secret and without it.

| Queries | Rewording one pair: error; exactly right; "none or some" right | Another cohort in each pair: the same |
| --- | --- | --- |
| 2 | 5.2; 47%; 62% | 5.2; 47%; 68% |
| 20 | 3.4; 42%; 58% | 1.9; 43%; 72% |
| 100 | 3.1; 45%; 73% | 0.7; 65%; 90% |
| 500 | 3.0; 53%; 92% | 0.4; 85%; 97% |

The error is a root mean square, in patients. Always guessing none would be right half of the time, and with 60 secrets a share is good to about 6 points.

Rewording stalls at an error of 3, which is the members' part. But it does tell none from some, since that part cancels exactly when nobody is added; the design had been expected to gain less there.
Changing the cohort removes both parts, as theory says (6.6 over the root of the pairs). So a day's 500 queries buy about one small count, and it is the limit and the audit trail that protect, not the noise alone.

Each row of attrition is such a query too. Two tables of 125 rows gave an error of 0.6, and two of 5 rows 2.8, so [long tables count as several queries](bugs/attrition-averages-noise.md).

## A search past its limit

It used to answer without the rarest codes, where a rare disease could show no patients. It is now refused, unless it asks for `partial`, as completion does, so one site's bad load still does not end that for everyone.

## What such a token is shown

| Where | Shown |
| --- | --- |
| `count`, `reachableCount` | Blurred. |
| `attrition` | Each stage as if it were asked alone, but raised to any later stage that came out higher. |
| `breakdown` | Each cell by itself, so they need not add up. A year with a low count is left out, and so is person-time. |
| `certainCount`, `maxCount`, `undeterminedCount` | Blurred, and then widened by 15, so that `certainCount` ≤ the exact count ≤ `maxCount` ≤ `certainCount + undeterminedCount` holds. Read text in `certainCount` as 0; the other two are always numbers. The true number of certain patients may be higher than shown. |
| `unmatchedCodes` | Also the codes that are not *common*, and the prefixes and `UNDER`s with no common code. A code or unit is common if enough patients have it at one site: [from 11 to 21](bugs/thresholds-without-noise.md). |
| `notes`, errors about units | Judged by the query's common codes alone, before its filters and `EXCEPT`s. A rare unit is not shown, and cannot be named in a comparison; `ANY UNIT` includes it. |
| A code search | Common codes and their common units, with blurred counts. A rare code is found only if it is in the vocabulary, and looks like one that nobody has. `events` is `"withheld"` where `patients` is text. |
| `stats`, `explain` | Only the three times. Rounds, bytes and instants grow with the cohort. |
