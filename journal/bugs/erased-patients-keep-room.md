# Erased patients keep room in the heap (partly open)

- **Found by** a model testing the core.
- **How it showed.** At 512 MB, a load of 1.7 million patients was refused for one repeated id. The mended file was then refused for lack of room, at a site with no event.
- **Cause.** The conflict is found after the patients are numbered. An erased number is never used again, and kept a made-up name, its slot, range and rank: 53 bytes of the patients' share.
- **Fix.** An erased patient has no entry among the names, and takes 16 bytes. An eighth of the heap is set aside for those, and comes out of what large work may have. It was a twelfth at first, which a full share of names under 19 characters passed with one refusal. On a real replica of 512 MB, 1.54 million patients (97% of the share) were refused for a conflict, loaded again, queried and restarted.
- **Still open.** Past that eighth, which is about 4 million erased patients in 512 MB, they count against the share again. Nothing is lost or wrong, the refusal is clean, and `status` warns first. Four ways out were followed through the code, and none was built:
  - *Using a number again, within its range.* Reports and the directory's pages only append names, and a version says only how many patients it has. Nothing would tell a gateway that its copy still has nobody at that number, and the digest of ranks would agree. It would merge the site's fragment apart from the patient's others, in a complete answer. Old snapshots would gain a patient too.
  - *Closing the gaps, or cutting erased numbers off the end.* Segments, log entries and the directory's stored pages hold the numbers, and every snapshot holds their count. Pinned snapshots last for good, so both numberings would have to be kept, which is more memory and not less.
  - *Moving the 16 bytes off the heap, or paging them.* That changes no stored data, but only the charge would go. A number is an index in much else on the heap: a bit in each of 64 masks and in each selector's holders, 4 bytes while a segment that spans it is built, and an entry at every gateway. Uncharged, those would end a node where a load is now refused.
  - *Finding a conflict before numbering.* It would spare a file that contradicts itself, but not one that contradicts the store, nor an `unload`.
- **Cost.** A site that has erased patients writes its patients' file whole at the first checkpoint after a restart. The file's format is the same.
- **Tests.** `FullMemoryTest.aRefusedLoadLeavesItsRoomToTheMendedOne` and `PatientTableTest`. `FullMemoryTest.howeverOftenItWasRefused` is marked as a known bug.
