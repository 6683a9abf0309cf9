# An unloaded correction hid the rest of its resource

- **Found by** a model testing the clients and loaders.
- **How it showed.** A panel that was entered in error kept its components.
- **Cause.** A resource's rows were counted up to the first gap, and the unload left one.
- **Fix.** The count passes a place that has the digests of a correction, and for 0.2.0's, one place that has nothing.
- **Cost.** Three more look-ups for each resource, at a site that has ever removed rows.
- **Test.** `FhirRefreshTest.aResourceGoesWholeAfterItsCorrectionWasUnloaded`.
