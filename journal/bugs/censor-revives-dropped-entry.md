# Under `AS WRITTEN`, a next event kept an entry whose exit came before it

- **Found by** `StudyFormsTest`, run on 40,000 seeds. One failed.
- **How it showed.** `LASTING UNTIL THE EARLIEST OF (1 DAY AFTER ITS END, THE NEXT x, 2 DAYS BEFORE ITS END)` had a false member. It takes all three kinds of exit, and an x west of UTC. ATLAS definitions have no such exits.
- **Cause.** The rule that lets a censoring event keep a row that ends before it starts was applied to every dropped entry. That seemed harmless, as x is never before the entry and must be the earliest exit. But against an end that is a date alone, x goes by its local date.
- **Fix.** The rule applies only where an exit at or after the row's own end drops it.
- **Test.** `LocalDatesTest.anEntryWhoseExitComesBeforeItIsDroppedThoughTheNextEventHasThatDate`.
