# A delta removed an event that a file had added

- **Found by** a model testing loads.
- **How it showed.** An exported event was copied under its own id, and loaded with `--source omop`. That patient's next delta removed it.
- **Cause.** It had the data set's source and a `table` tag, so it passed for a row that had gone.
- **Fix.** What a file adds to a data set's source lies among its corrections, which only `unload` removes. Refusing such files was the other option, and would have broken a use that works. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** `--replace` no longer removes such events.
- **Test.** `CorrectionsHoldTest.aDeltaKeepsWhatAFileHasAddedToItsSource`.
