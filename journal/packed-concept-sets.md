# Concept sets as one packed object

All figures are from a busy machine: 8 shared cores, four sites, 10.4 million generated OMOP rows and a vocabulary of 6 million concepts. The definitions are from the tuning two thirds of the PhenotypeLibrary, asked with attrition and a breakdown.

## The problem

A concept set was a list with a text for each code, one for its id, and all that again under each qualifier. A condition took six selectors a concept. Its ids went once more into each filter that used the set.
For definition 1033 that was 31 MB to four sites, and a site spent half its time sorting the same list for each filter.
It also refused real definitions. Codes counted against the limits at every use, so 1318 passed a million, and so does any definition with a thousand criteria.

Most of those codes find nothing. They serve rows that lack their concepts' ids: those of release 0.2.0, and corrected ones.

## The floor

The gateway must read one record of the vocabulary for each descendant, which is a few cache misses. A site must take one step of a merge for each id in each segment. An id needs one to three bytes on the wire.
So the usual set of 73 concepts should cost some tens of microseconds, and one of 100,000 some tens of milliseconds once, and then nothing at the gateway.

## Options for the codes

| Option | Why not, or why |
| --- | --- |
| Drop the branch for rows without ids | It loses rows. |
| A site asks for the codes if it has such rows | Every site has some, since births and periods have no ids. The answer's unmatched codes, and its note on events from no OMOP table, need the codes at every site anyway. It adds a round, and a second plan. [Built later](atlas-at-size.md#abridged-plans), for 60 sites. |
| A copy of the vocabulary at each site | 773 MB a replica, and a new way for a site to be behind. Not built. |
| **Always send them, packed, and read them only where needed** | No new protocol. A site with one corrected row pays for that row. |

A `CodeSet` holds ids as sorted numbers, and other codes as sorted bytes. It travels once in a plan, as gaps and shared prefixes, outside the deflated part.
A store first asks its index which series lack ids, and looks only those up in the set. Where they are many, as after release 0.2.0, it walks both sorted lists by leaps.
The price is bytes that most sites never use, and that each UNDER still travels beside the union that holds it, for the unmatched codes. Decoding sets is 5% of a site's samples here, and does not grow with the data.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Packed and remembered sets: the gateway's CPU for each of 123 definitions, without the compiler's | 150 ms, with 1318 refused | 87 ms |
| Rows as written without events: the share of reading rows that went to tags or events | 4 of 7 | 12 of 27 |

The sites' gain from packed sets alone was not measured, because they were compacting. Together with [segments of version 4](tag-layouts.md) and the other work on plans, their CPU for those 123 fell from 662 ms to 141, and to 52 for 367 others once warm.
Counts, attrition, breakdowns, unmatched codes and notes were the same before and after for all 153 definitions that had run before.

Three further changes follow from reading what grows with the data, and not from a profile at this size:

- The first round resolves each reported set in all segments side by side, and sizes all sets side by side. One thread did that for up to 32,768 patients.
- A tail indexes its rows by concept when first asked. Each selector and probe had tested every row.
- The latest event of a tail is found without unpacking its rows.

## Wrong turns

I first taught `CodeCounts.sum` that "any code, with these ids" has only the set's codes. That sum also bounds an incomplete answer, and a site may give a concept another code. So it became a separate `guess`. Until then the planner had taken every concept set for all events.

## The limit on steps

128 steps were a limit because attrition plans each start of a chain anew. Branches of an OR and members of a list have no such rows, and cost only their number. So only the longest way through a query counts against 128.
The total is held to 4,096, half the lists that a summary can have. Branches are held to 256, since each can have rounds of its own.

## Concept 0

The loader stores neither 0 nor an empty cell. In a required cell it marks which of the two it was.
At first it marked only the empty ones, which are rare, and took no tag and no mark for 0. That was wrong for every row of an earlier release, whose empty cells had no mark: they matched concept 0. A line in the manual was no fix. Now a 0 has its own mark, and a query that tells the two apart asks the sites whether any of its rows has neither. If one has, it is refused until those rows are loaded again. The same mistake was in `TypeExclude` on rows of 0.2.0, and has the same mend. A `counts` token is refused only where many patients have such rows, as with units, since the refusal would otherwise tell of one patient.
In an optional cell both are common. A mark there would change half of all rows, and the rows of earlier releases would silently lack it. So concept 0 is still refused in those.

## What is left

For 367 definitions, the gateway has about twice the samples of the largest site. It prints a definition twice and parses it once (13%), expands it (13%), and plans and encodes it (12%). None of that grows with the data.
At a site, what grows is reading rows for their ends (27%) and resolving sets (16%).
