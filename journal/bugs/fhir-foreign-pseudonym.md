# Another server's patient with one of the export's own ids was joined

- **Found by** the journal, which [admitted it](../deltas.md#what-the-input-cannot-tell).
- **How it showed.** With no manifest and no `--server`, an absolute reference to another server was filed under the export's own patient, if the id was no number.
- **Cause.** Such an id was taken to name one person anywhere.
- **Fix.** Every id now needs what a number did: that the same resources name Encounters of the export too. Otherwise the load asks for `--server`.
- **Cost.** An export with no manifest that mixes relative and absolute references to its own server may need `--server`.
- **Test.** The case `foreign-pseudonym`, which used to expect the opposite.
