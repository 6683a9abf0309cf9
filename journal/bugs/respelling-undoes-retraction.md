# `--systems` let a retracted event return under a new id

**Found by** a model testing 0.6.0.

**How it showed.** A retracted Condition was deleted and sent again under a new id. With a change of spelling in between, the load saved it with no stop.

**Cause.** New events were looked up among the corrections only by today's code.

**Fix.** They are looked up by the code as written too. See [following a spelling](../following-a-spelling.md).

**Cost.** After a change from one vocabulary to another, any new event of that patient and code stops a load once.

**Test.** `RenamedSystemTest.aRetractedEventDoesNotReturnInAnotherSpelling`, and `ClinicStory`.
