# A dealt `--replace` from an old `cluster.yaml` left an added site's share

- **Found by** a model testing the operator's tools.
- **How it showed.** A site was added and got a share. A `--deal --replace` from a folder that did not list it exited 0, and that site's old rows stayed in cohorts.
- **Cause.** The command took its own file's sites for the network's.
- **Fix.** Each site tells the command the sites of the newest snapshot. `--deal` is refused if the file lacks one.
- **Cost.** One more call of the ledger whenever a command asks for a source's state.
- **Not taken.** The sites of the last deal would do, but 0.4.0 did not record them.
- **Test.** `WholeDealTest.aLayoutThatLacksASiteDealsNothing`.
