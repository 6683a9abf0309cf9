# A vocabulary that was loaded during a rebuild took a lost one's version

- **Found by** a model testing the core, on separate processes.
- **How it showed.** The ledger lost its disks, and `vocabulary` was waiting for it when `rebuild-ledger` ran. Running gateways then answered `UNDER` by the old vocabulary, as complete, until they restarted.
- **Cause.** A ledger that is founded anew serves gateways for a moment before its new epoch starts, so the load got version 1 again. Gateways keep open vocabularies by version.
- **Fix.** A rebuild gives the vocabulary the first version of its epoch. Snapshots from that moment before it lack every site, and the rebuild voids them.
- **Also.** The route that hands out a vocabulary refused versions over 2^31, so `verify` failed for any vocabulary that was loaded after a rebuild.
- **Cost.** `vocabularyVersion` changes at a rebuild, though the vocabulary does not.
- **Tests.** `BlobsTest.aVocabularyThatIsLoadedJustBeforeARebuildTakesNoLostOnesVersion` and `OpenApiTest`.
