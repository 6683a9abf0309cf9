# A concept id was read as an RxNorm code

**Found by** a model testing loads.

**How it showed.** Without metadata, `RxNorm//1503297//start` gave `RXNORM:1503297`, though that is metformin's concept id.

**Cause.** OMOP's converter wrote ids there until its release 0.7, and codes since. Only the metadata says which.

**Fix.** A load with such a code stops if the source has no metadata. `--yes` takes the numbers for codes.

**What else was weighed.** The two kinds of number overlap, so their size settles nothing. Giving no standard code would lose patients as silently.

**Cost.** Metadata that lacks the concept's id still leaves the number a code.

**Test.** `MedsRulesTest.aDrugsNumberWithNoMetadataStopsTheLoad`.
