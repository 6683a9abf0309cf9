# A load stored an erased patient again while the erasure counted as complete

**Found by** a model checking a record of requests.

**How it showed.** After an extract of 11 rows, the site's export had the patient's event until the next purge.

**Cause.** Only live writes were filtered. Loads relied on a later purge.

**Fix.** `ErasureFilter` takes such rows out of every load and write before they are logged. Corrections become the erasure's retractions before the comparison, so they are repeats. Other rows go only after it, since one may be the original of a correction to another patient.

**Cost.** A quick hash for each loaded event, and one more reading of each write, once anyone is erased. Neither was timed.

**Test.** The case `erased-stay-out`.
