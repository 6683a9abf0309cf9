# A gateway with a full disk answers with 500

- **Found by** a model testing disks and slow readers.
- **How it showed.** Once a vocabulary is loaded, every query there fails so. A nearly full one calls a sound file no vocabulary.
- **Cause.** `VocabularyStore` passes a failed write on unchanged, or takes it for bad input.
- **Fix.** A failed write is a 503 that names the disk, so clients move on. Only faults of the gzip or of its content count as bad input. No cost.
- **Test.** `OperatorsMishapsTest.aGatewayThatCannotStoreAVocabularySaysThatItIsUnavailable`, in which a missing folder stands for the full disk.
