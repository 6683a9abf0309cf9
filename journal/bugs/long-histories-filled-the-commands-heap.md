# Several long histories filled the loading command's heap

**Found by** a model testing the clients and connectors of 0.6.0.

**How it showed.** Eight OMOP patients of 200,000 rows each failed to load with 920 MiB, twice the heap that the manual asks for. Nothing was saved.

**Cause.** Each of up to 16 threads reads a whole patient at once, and the manual counts one.

**Fix.** `RowsAtOnce` lets patients of over 4,096 rows work side by side only while all their rows fit into a quarter of the heap. One who has more goes alone.

**Cost.** With a small heap, such patients are read by one core.

**Left.** A later load reads a patient's rows twice, as they were and as they are, so one patient still needs about twice the heap of a first load.

**Test.** `SourceFolderTest.historiesThatTheHeapHoldsOnlySinglyTakeTurns`.
