# Slow readers ended a gateway

- **Found by** a model testing disks and slow readers.
- **How it showed.** Five tokens asked again and again for 400,000 members, and read each reply slowly. None was refused, and the 285th ended a gateway of 1 GB.
- **Cause.** A reply was charged for its packed members, about two bytes each. The two batches of text that wait for a slow client were bounded for one reply, but charged to nobody.
- **Fix.** Before its first byte, a list is charged for two batches, at 64 bytes a member beyond the packed size.
- **Cost.** Fewer large lists run at once. The rest get `short_of_memory`, on which clients ask again.
- **Left.** The charge is an estimate. Long pseudonyms that differ only at their ends pack to much less than their text.
- **Test.** `SmallGatewayTest.readersWhoDoNotReadAreRefusedBeforeTheyFillTheHeap`.
