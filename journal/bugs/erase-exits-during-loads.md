# An erasure exited 0 although a load had just brought the patient back

**Found by** a model following up leads.

**How it showed.** A load that began before the erasure was saved just after the purge. The command reported success while the site had the event.

**Cause.** The leader marked an erasure as done if the patient had been mentioned since, so that a feed could not put it off for ever. That also covered a name that had stayed because of new events.

**Fix.** It is done only when the table has no erased patient's name; a feed never numbers one. A load that has an erased patient when it is sealed or adopted is sent again. One that was sealed before the erasure counts, since other sites rely on it, and the same entry purges the patient.

**Cost.** A load that an erasure of one of its patients overtakes is sent twice. The check needs the log's format 6.

**Test.** `ErasedPatientsTest.aLoadFromBeforeTheErasureIsSentAgain` and `aLoadThatWasSealedBeforeTheErasureCountsWithoutThePatient`.
