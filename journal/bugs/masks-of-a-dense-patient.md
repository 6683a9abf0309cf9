# The masks of chronic patients ended replicas and small gateways

- **Found by** models testing the engine of 0.6.0.
- **How it showed.** A query with 127 guards ended a replica of 512 MB and 32 cores on 48 patients of 200,000 events, and a gateway of 256 MB likewise. On one patient of two million events it ended all three replicas of a site in turn.
- **Causes.** Only one patient at a time may outgrow a thread's share of the heap. But that turn ended with the batch, while the masks lived on in the task's writer, and a gateway read a slice before it asked for its turn. The limit for one patient also counted only instants, and not the masks over them.
- **Fix.** A site drops a dense batch's arrays before it gives up the turn. A gateway asks for the turn before it decodes a large block, and keeps it until its range is merged. A patient whose keys and masks pass three sixteenths of the heap is refused as `too_costly`.
- **A second cause, which the test found.** A selection that is read apart from the others was read whole before anything was charged, so eight threads still ran out of heap. It is now read up to 131,072 keys, charged, and read again.
- **Cost.** A gateway merges ranges that have such a patient one after another. A long list that is read apart is read twice, the first time only in part.
- **Test.** `DenseHistoriesTest.theMasksOfManyGuardsEndNoNode`.
