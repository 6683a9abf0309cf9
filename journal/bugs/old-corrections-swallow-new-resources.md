# An unloaded server's corrections swallowed another's resources

- **Found by** a model testing loads.
- **How it showed.** After `unload`, another server's export was loaded under the same name. Its resources were dropped where the old server's of the same id were corrected.
- **Cause.** Under the source's own name, a resource with another code was taken for a recoded one.
- **Fix.** After an unload it must have the same patient, or say the same. Where an erasure has left nothing to compare, the load stops. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** That stop, once.
- **Test.** `CorrectionsHoldTest.anUnloadedServersRetractionSparesAnotherServersResource`.
