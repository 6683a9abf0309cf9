# An erasure was called complete while a restored merge kept the events

- **Found by** a model testing the fix in [restore-revives-mistaken-merge.md](restore-revives-mistaken-merge.md).
- **How it showed.** A backup had `ann` merged into `bob`. A load parted them, and `ann` was erased. After a restore her erasure was complete, while the newest version stored her result under `bob`, who was hidden.
- **Cause.** An erasure looked only for restored merges whose survivor is erased.
- **Fix.** It also names the hidden survivor of an erased record, and exits with 3. The advice now puts the lost loads first, since an earlier `--undo` of `bob` would show her result as his.
- **Cost.** Erasures are not complete until that is settled.
- **Test.** `RestoredPartingsTest.anErasureIsNotCompleteWhileTheSurvivorHasTheRecordsEventsAgain`.
