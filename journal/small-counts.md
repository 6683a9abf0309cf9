# Hiding small counts

**Problem.** Replacing a `count` from 1 to 10 is not enough, since the same answer gives the number away in other places.

| Leak | Remedy |
| --- | --- |
| `candidates` is the count itself for a query of one code, and bytes, instants and rounds follow it | Leave them out of every answer, not only small ones |
| Attrition of 40, then 35, says that five patients left | Withhold a stage within 10 of one that is shown, from the last stage back |
| Code search sums over sites, so six patients at two sites show as 12 | Show the sum only if one site alone has 11 |
| Code search sorts by size, which orders the hidden counts | Rank them alike |

**Text in the number's place.** A `count` of null or 0 beside a flag is read as zero by a careless client. Text is shown as it is, or fails to parse.
Jackson's `asLong` turns text into 0 too, so our own client now refuses a count that is not a number.

**Not rounding, and no noise.** Either would blunt the subtraction of two answers, which this does nothing about. But Halvern promises that a number it shows is exact.
The [manual](../docs/security.md#small-counts) says what is left open.

**Checking it.** `DisclosureTest` plays the reader. It groups all three-stage tables by how they look, and fails if a group agrees on a count or a difference from 1 to 10.
