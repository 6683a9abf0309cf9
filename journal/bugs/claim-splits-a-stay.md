# A claim within an interim bill made a false readmission

- **Found by** a model testing the fixes of the readers. No release had this.
- **How it showed.** A bill said "still a patient" on 31 January, a doctor's claim ran from the 20th to the 31st, and the last bill began on 1 February. That gave two stays.
- **Cause.** [An earlier fix](same-day-row-loses-discharge.md) let any row that began later than the unfinished one end it.
- **Fix.** It must also begin on the last known day, or end at a later time.
- **Limit.** A claim of only that one day still looks like a last bill.
- **Test.** Two cases of `StaysTest.anUnfinishedRowCountsUntilAnotherTellsOfTheWholeStaysEnd`.
