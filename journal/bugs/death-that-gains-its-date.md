# A FHIR death that gained its date kept its old time

- **Found by** a model testing the operator's tools.
- **How it showed.** It stayed at 00:00:01 if the date was that of the last event, so a death on day 30 was not within 30 days.
- **Cause.** `StoredDates.laterOf` took a stored death with no date for the same one with a date.
- **Fix.** Only a stored death with a date of its own keeps its time. It costs nothing.
- **Test.** `FhirRefreshTest.aDeathThatGainsItsDateNoLongerFollowsThatDaysDatesAlone`.
