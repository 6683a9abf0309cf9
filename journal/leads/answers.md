# Leads on answers

## Open

- **A period is never taken for monotone.** `a AND DURING (b JOINED WITHIN 30 DAYS)` has no certain member whom a missing site knows, though no event could undo it. The bounds are true, only wider than they need be.
- **`AS WRITTEN` builds whole events** wherever it needs ends. One patient of 200,000 amended rows can pass the deadline. It is linear, and cancellable.
- **A count of many distinct keys** under `ENDING`, `ITS END` or a visit costs that many for each step. `AT LEAST 50000 CODES OF` on a patient with so many is slow. From the code alone.
- **ORs of sequences with one `ALL WITHIN` inside another** double the plan each, and about a dozen are refused as `too_costly`. [An exact way](../bugs/nested-all-within.md) is known.
- **Old text in a third spelling**, neither NFC nor NFD, is found only by typing just that, and a tag's key only in NFC. Comparing normalized text in the store would find all.

## Ruled out

- **A period that ends after the year 9999 counts as open.** No time or date could show its end, and no event can follow it. The manual now says so.
- **The history checker's brute force** writes only times in UTC and already keeps an open end open, so the changed meanings do not reach it.
