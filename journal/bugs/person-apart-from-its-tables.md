# `person` loaded apart from the other tables doubled a death and lost a sex

- **Found by** a model testing the clients, and one testing the core.
- **How it showed.** With exit code 0: `person` alone added its `death_datetime` beside the stored row of `death`. A `--replace` of `death` alone left alive someone whom `person` has as dead. A `--replace` of `person` alone removed the sex of someone with no year of birth, and loading `person` first never saved it.
- **Cause.** Both events depend on other tables, and the command reads only the load's.
- **Fix.** The command says which table gave a death, and leaves a memo for what `person` said without an event (`PersonMemos`). A row of `death` takes the place of a stored death of `person` under any option. In the other cases the load stops and names the table (`PersonRows`).
- **Cost.** One more look-up for each patient of a load without their birth. Someone with no year of birth, which the CDM forbids, stops each delta that has their row of `person`.
- **What was rejected.** Making the event at the site, whose id is a hash of a row that the site does not have.
- **Test.** `CorrectedRowsTest.aDeathInPersonCountsOnlyWithoutOneInDeath` and `aSexWithNoBirthComesWithThePatientsFirstEvent`.
- **What a tester found then.** `person` alone revived a death that had been retracted in `death`, since only standing rows were seen. It now stops as for any changed row (`norDoesItCountInPlaceOfOneThatWasRetracted`).
- **And** a row of `death` with no date was lost if it came before all the patient's other rows. It now leaves a memo as a sex does, at one more look-up for each patient (`aDeathWithNoDateComesWithThePatientsOtherRows`).
