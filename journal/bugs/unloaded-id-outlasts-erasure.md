# An unloaded event's id outlasts its patient's erasure

- **Found by** a model reading the unload.
- **What stays.** An `UnloadedId` is the event's derived id and nothing else. It has no pseudonym, code, date or value. Someone with the site's files and the whole source row could confirm that it was loaded.
- **State.** Kept. It is the same hash that stays of an event which a refresh removed, and the manual said in one place that it stays. The table of what an erasure leaves now names it too.
- **Not taken.** To remove it after the unload has expired, the site would have to store whose it was, which tells more.
- **Test.** `ErasureTest.theIdsThatAnUnloadLeavesNameNoErasedPatient`, which never failed.
