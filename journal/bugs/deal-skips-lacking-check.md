# `--deal` saved a fresh extract beside the old rows

- **Found by** a model testing the clients and loaders.
- **How it showed.** With no option, a result that was now dealt elsewhere was saved beside its old value.
- **Cause.** A site checked only the patients who had events in its own share.
- **Fix.** The notice that each site gets of every patient adds that patient to the check.
- **Cost.** Not measured.
- **Test.** `CorrectedRowsTest.aDealtExtractThatLacksRowsNeedsAnOption`.
