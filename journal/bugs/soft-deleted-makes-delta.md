# Azure's whole export was taken for a delta

- **Found by** a model testing the readers of files.
- **How it showed.** `--replace` stopped.
- **Cause.** Any deletion marked a delta.
- **Fix.** A `soft-deleted` resource does not. Such a delta is now known only by its manifest and the other signs.
- **Test.** `RareInputsTest`.
