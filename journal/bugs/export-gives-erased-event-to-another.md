# An export gave an erased patient's event to another patient

**Found by** a model testing storage. One testing slow readers met it too, beside an unload and an expiry.

**How it showed.** An export that ran beside an erasure wrote the row under the pseudonym ` 38`. Once it was loaded, patient `38` had the event. The erasure had exited 0 while the export kept the old segment on disk.

**Cause.** A view pins its rows, but names lie outside versions, and an erased name reads as a space and two digits. Queries checked for erasures, and no other reader did.

**Fix.** `PatientTable.nameOf`, through which every row gets its name, refuses an erased one. So exports, digests, totals and a load's comparison fail and start again. The store also remembers which replaced files still have readers, and an erasure waits for them.

**Cost.** An export that meets an erased row is cut off, and must be run again. A slow export holds up the erasure's confirmation.

**Test.** `PurgeTest.aReaderFromBeforeAnErasureGivesNoEventUnderTheBlankedName` and `anErasureIsNotDoneWhileAReaderOrAFailedDeletionKeepsAFile`.

**Also.** Pinning the names with the view would let the export finish, but each long reader could then keep a copy of a table that may take a third of the heap. Skipping the rows would export half of a history, and names are also blanked when a source expires.
