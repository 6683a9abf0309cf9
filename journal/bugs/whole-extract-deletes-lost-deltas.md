# After a restore, a repeated whole extract deleted the only copy of later deltas

- **Found by** a model testing 0.6.0.
- **How it showed.** The manual said to repeat any `--replace` that had followed an unload. That emptied the kept rows, and the newest load then gave a complete answer with 13 of 16 patients. For FHIR the stop had promised "the newest rows", and for tables there was none.
- **Cause.** `KeptSource` took a whole extract to owe nothing to the kept rows, and had one text for all modes.
- **Fix.** The step is gone from the manual. An unload and a load now ask one question, `isBehind`, and stop if they would delete rows of loads that a site has lost. The folder notes whether its rows are one extract, so a nightly `--replace` still does not stop.
- **What was weighed.** A refusal that `--yes` does not override would also refuse a fresh whole export, and the replay of tables in order. Nothing in an extract says that it is the older one.
- **Cost.** The replay of tables needs `--yes` if deltas were lost, or if 0.6.0 made the last load.
- **Test.** `KeptRowsAfterLossTest.aWholeExtractStopsBeforeItDeletesLostDeltas`.

Two more cases of the kind have tests in that class. A source that was empty in the backup got only the newest delta, since the folder took its site for a stranger; `isBehind` mends that too. And an added site's unload deleted the kept rows of a deal with the same name, in which it had no share.
