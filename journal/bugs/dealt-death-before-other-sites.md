# With `--deal`, a death in a delta lay before other sites' events

- **Found by** a model testing the fixes to loading again. Reading the code showed the other three cases.
- **How it showed.** A death with a date alone lay at 00:00, before that morning's result at another site. One with no date lay at its record's time, and did not move back when the last event was deleted. A stored death did not move if the delta also had an event of a later date.
- **Cause.** A site placed a death by its own stored events and by the delta's very last one.
- **Fix.** When the load is checked, each site reports the last of its events that a death must follow (`DealtDeaths`), and the command passes that to all. A span's timed end counts too, as in a first load.
- **Cost.** A second check if a delta has events of a patient whose stored death it lacks. Time not measured.
- **Test.** `FhirRefreshTest.aDealtDeathFollowsTheEventsOfItsDateAtOtherSites` and the two after it.
- **What the model found.** A death that the server had taken back still stopped deltas (`aDealtDeathThatWasTakenBackStopsNoDelta`).
- **What a lead showed.** A death with a date alone did not move back if the load had nothing of its patient but a deletion. The sites' outlines now name those patients (`soDoesADealtOneWhoseLoadHasOnlyTheDeletion`).
- **What seed 8045 of the model showed.** An older delta's outdated stay moved a death with no date a day on, since the command cannot know that it is outdated. That load now stops (`anOutdatedResourceMovesNoDealtDeath`).
- **What a tester found later.** A dealt `--replace` put a death with no date just after the start of the last span, since the sites reported starts alone. They now report timed ends (`aDealtReplaceLeavesADeathWithNoDateAfterTheLastEnd`). And the advised delta stopped at a site that had later events but not the death, though the sites' reports place it (`andMovesWithThatWard`).
