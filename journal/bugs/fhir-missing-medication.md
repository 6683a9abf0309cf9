# An order whose Medication was missing was skipped

- **Found by** the journal, which [admitted it](../deltas.md#what-the-input-cannot-tell).
- **How it showed.** The patient dropped out of complete cohorts, with only a line in the load's report, which no researcher sees.
- **Cause.** A Medication that is missing among others may be missing from the server too, so the load went on.
- **Fix.** It stops until `--yes` is given, as a delta did already.
- **Cost.** A server that has lost a Medication needs `--yes` on every export with that order, and `--yes` waives the other checks too.
- **Test.** The case `delta-medication`, which used to expect the opposite.
