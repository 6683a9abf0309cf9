# Retractions during a refresh ended every replica

**Found by** a model testing the first fixes to 0.6.0, which has it too. While an extract that lacked 1.5 million rows was uploaded, those rows were retracted by id. Writes stopped for a minute, and every replica then ran out of heap, again at each start.

**Cause.** To adopt a load, `LateCorrections` read all originals of the source, and kept each one of a removed row with its correction.

**Fix.** Each of its rules holds of all rows just if it holds of one, so it judges them 20,000 at a time, with the same verdict. Since format 8, more than that has the load sent again. A load that removes few rows looks up their originals, and reads no others.

**Cost.** A load is sent again if over 20,000 of the rows that it removes were corrected while it ran.

**Test.** `BoundedEntriesTest`.
