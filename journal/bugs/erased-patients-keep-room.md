# Erased patients keep room in the heap (partly open)

- **Found by** a model testing the core.
- **How it showed.** At 512 MB, a load of 1.7 million patients was refused for one repeated id. The mended file was then refused for lack of room, at a site with no event.
- **Cause.** The conflict is found after the patients are numbered. An erased number is never used again, and kept a made-up name, its slot, range and rank: 53 bytes of the patients' share.
- **Fix.** An erased patient has no entry among the names, and takes 16 bytes. A twelfth of the heap is set aside for those, and comes out of what large work may have. On a real replica of 512 MB, 1.54 million patients (97% of the share) were refused for a conflict, loaded again, queried and restarted.
- **Still open.** Past that twelfth, which is 2.7 million erased patients in 512 MB, they count against the share again. Their ranks cannot go, since requests and replies name patients by rank. Using a number again within its range would keep the ranks, but the ledger's directory and old snapshots take a number's name to be final. That was not tried.
- **Cost.** A site that has erased patients writes its patients' file whole at the first checkpoint after a restart. The file's format is the same.
- **Tests.** `FullMemoryTest.aRefusedLoadLeavesItsRoomToTheMendedOne` and `PatientTableTest`. `FullMemoryTest.howeverOftenItWasRefused` is marked as a known bug.
