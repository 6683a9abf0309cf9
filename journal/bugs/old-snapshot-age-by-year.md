# `AS WRITTEN` with `AGE BY YEAR` emptied the cohort of an old snapshot

**Found by** a model testing the fixes to dates and text.

**How it showed.** With births from event files, a cohort of 1 on a snapshot of 0.2.0 became 0 after the upgrade, with no note.

**Cause.** The limit to the births of OMOP's `person` is a change of meaning, but applied under any rules.

**Fix.** It applies from rules 2 on. There the reading names the table, and a note says when other births are stored.

**Cost.** On an old snapshot an ATLAS definition still takes ages from any birth, as it did.

**Test.** `LocalDatesTest.anOldSnapshotKeepsTheBirthsOfEventFilesAsWrittenAndANewOneSaysThatItDoesNot`.
