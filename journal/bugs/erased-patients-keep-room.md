# Erased patients keep their room in the heap

- **Found by** a model testing the core.
- **How it showed.** At 512 MB, a load of 1.7 million patients was refused for one repeated id. The mended file was then refused for lack of room, at a site with no event.
- **Cause.** The conflict is found after the patients are numbered. An erased number is never used again, and keeps its slot, range and rank.
- **Fix.** None. The memory is really taken, so not counting it would end the replica. Dropping the slot would save only a third. Using numbers again changes every rank that the gateways hold.
- **Test.** `FullMemoryTest.aRefusedLoadLeavesItsRoomToTheMendedOne`, marked as a known bug.
