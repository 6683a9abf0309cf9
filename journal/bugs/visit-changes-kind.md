# A retracted visit returns when its row changes kind

- **Found by** a model testing the last fixes to loading.
- **How it shows.** All four events of an inpatient visit are retracted. The next extract has the same id, patient and dates, with concept 9203 for 9201. `--replace` exits 0, and the emergency visit counts. A corrected visit is doubled.
- **Cause,** by reading. The load stops only for an event with the same code.
- **State.** Open. It was found in the last minutes before the release, and no fix has been tried.
- **Test.** `ReloadFindsTest.aRetractedVisitStaysOutWhenItsKindChanges`, marked as expected to fail.
