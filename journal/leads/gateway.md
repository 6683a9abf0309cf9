# Leads at the gateway

## Settled

- [Long codes under `UNDER`, and the lists of many names](../bugs/lists-and-long-codes-uncharged.md).

## Ruled out

All by reading.

- **The limit on running queries falls at every long wait of a merge**, about ten times a round. A wait is too long only if it passes a target that grows as the limit shrinks, so the limit stops where the length of the waits puts it, however many there are. More of them only get it there sooner. They are waits for this gateway's cores, which more queries would not shorten, and a cold gateway now takes no queries.
- **The years of a breakdown.** A year is listed only if its blurred count is, which takes at least three patients and has noise.
- **Bounds of an incomplete answer.** Each is made of blurred counts alone.
