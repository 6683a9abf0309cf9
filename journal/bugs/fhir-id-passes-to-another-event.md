# A FHIR event's id passed to another event

- **Found by** a model testing loads, and another that followed its leads.
- **How it showed.** A birth was corrected from Monday's export, after Tuesday's delta had brought the patient's death. The correction overwrote the death, and no reload brought it back. The same happened to a panel's components, and to a cross-site part that waited during a load.
- **Cause.** An id was the resource and the event's place in it, and places shift. Only corrections that already counted kept their ids.
- **Fix.** `StoredResources` gives each event the stored id of its own happening: the row with its code, time and value, or else the only one with its code. Any other event gets an id that nobody has had. An id that goes leaves a trace, so its correction gets 409. The trace holds the code's digest, and only that code gets the id back. A load that would change or remove a row whose part waits is refused.
- **Options.** The first proposal displaced every shifted event and refused its old id. That is safe, but it refuses the common case, which can simply work. Ids made from codes would need no history, but would change every stored id.
- **A wrong guess.** We meant to compare a resource at a time. But a load has several writers, whose blocks end anywhere, so a resource's events need not be adjacent. Unchanged events therefore claim their rows in one pass, and changed ones wait on disk for a second.
- **Cost.** A few more look-ups for each new or changed resource, and one retraction for each removed event; neither was timed. Ids now depend on a source's history, so they can differ from a first load's.
- **Tests.** `CorrectionsHoldTest`: `aBirthKeepsItsIdWhenThePatientDies`, `theIdOfAComponentThatHasGoneIsRefusedUntilItReturns`, `aComponentKeepsItsIdBehindANewOneOfItsCode`.
- **Again, between two transfers.** A changed event took the id in its place. It now keeps one only if it is the one changed event of its code, and one row is free. A correction in such doubt stops the load (`anIdDoesNotPassBetweenTwoTransfers`, `norDoesARetraction`).
- **Again, across an unload.** A reload now reads the unloaded rows, which stay until their snapshots expire (`anIdDoesNotPassToAnotherEventAcrossAnUnload`). After that an id can still pass; lasting traces would keep the codes that an unload promises to erase. `FirstLoadOracle` took a load after an unload for a first one, so it now uses a new name each time, and takes that name out of the ids.
