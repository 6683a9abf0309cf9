# The upgrade tore a correction that was waiting

- **Found by** a model testing the operator's tools.
- **How it showed.** A part retracted an old id, the reload stored the row under a new one, and the event ended up at both sites.
- **Cause.** The comparison does not see parts that wait.
- **Fix.** `--instead-of` stops while a part that corrects a data set's id waits, and so does any load that knows a row by such an id of an earlier release.
- **Cost.** The operator must complete or withdraw the correction first.
- **Test.** `UpgradeReloadTest.itStopsWhileAPartWaits`.
