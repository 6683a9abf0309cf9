# The order of FHIR's files chose among equal claims

**Found by** a model that listed the importer's look-ups, and by seed 461 of `KeptResourcesTest`.

**How it showed.** A delta and a whole export could give different events. The last report to list an undated result dated it. The last resource with an identifier was the one that it named. The first Patient to claim a record replaced it, and the first of two merged records gave their undated death.

**Cause.** Each was a map that was filled in the order read.

**Fix.** The earliest time or the lowest id counts.

**Cost.** One more look-up for each key that is learnt.

**Test.** `KeptResourcesTest` shuffles every export.
