# A row counted twice while one of its events was in the tail

- **Found by** the model that was mending [the heap of counted rows](counted-rows-fill-heap.md), by reading, and then on a cluster.
- **How it showed.** A row with two codes and a visit was loaded, and one of its events was written again. `AT LEAST 2 EVENTS OF` then matched the patient, who has one row. `CODES OF` joins rows by the same code.
- **Cause.** A row's events were joined by comparing them whole. The tail gives an event's visit id, and a segment leaves it blank. So the answer also depended on whether the replica had flushed.
- **Fix.** `Fingerprint` goes by the visit's key, which both give.
- **A wrong guess.** The first try showed nothing, since a file of two rows goes to the tail too.
- **Cost.** None.
- **Test.** `CountedRowsTest`.
