# An erasure was `complete` while the logs had the patient again

- **Found by** a model testing the core.
- **How it showed.** A follower that was cut off during an erasure took a write for that patient. The event was not stored, but lay in all three logs for up to 34 s.
- **Cause.** The follower filtered by its old list. Applying the entry scheduled another scrub, but `complete` went only by the last order.
- **Fix.** Such an entry orders the erasure anew, so it is scrubbed at once and is not `complete` until then.
- **Not taken.** Keeping it out of the log altogether, which would cost every write a round to the leader before it is proposed.
- **Test.** `ErasedPatientsTest.aWriteThatALaggingReplicaLetThroughOrdersTheErasureAnew`.
