# Leads at the gateway

All are from reading, and none was run.

## Open

- **The limit on running queries falls at every long wait of a merge**, about ten times a round, and rises once a round. In a cold burst that leaves few running and many waiting.
- **Long codes under UNDER** are charged at 200 bytes each, whatever their length, and do not count towards the 32 MiB of code text.
- **A reading, or a parse, with many names** builds its lists uncharged. They are bounded by the million codes of a query.

## Changed without a test

- **A replica's read caches.** `CodeList.places` and `SharedReads` grow after they are entered in their caches. Both are now held softly, so they give way before the heap runs out. Weighing each list at its most, 1 MB, was rejected: a query with many lists would evict its own filters.

## Ruled out

- **The years of a breakdown.** A year is listed only if its blurred count is, which takes at least three patients and has noise.
- **Bounds of an incomplete answer.** Each is made of blurred counts alone.
