# Versions of five digits were ignored

- **Found by** a model testing the clients and loaders.
- **How it showed.** An older export, loaded again, brought back a corrected result and one entered in error.
- **Cause.** Only four digits were taken, to keep a tag's values few.
- **Fix.** `ResourceVersion` takes any number that fits 64 bits.
- **Cost.** A server that numbers versions across resources gives each its own set of tags, which takes more room. Not measured.
- **Test.** `FhirRefreshTest.longVersionsAndTimesOrderCopies`.
