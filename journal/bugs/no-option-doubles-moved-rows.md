# A load with no option kept a row under a person's old and new id

- **Found by** a model testing the loaders.
- **How it showed.** A warehouse gave a person another `person_id`. `--add` stopped, but with no option both had the diagnosis.
- **Cause.** `TableLoad` looked for moved rows only under `--add`, though a load with no option adds too.
- **Fix.** It looks whenever the load does not replace.
- **Cost.** Such loads now index their new rows' keys.
- **Test.** `KeptRowsTest.aRowThatHasMovedToAnotherPersonStopsALoadWithNoOption`.
