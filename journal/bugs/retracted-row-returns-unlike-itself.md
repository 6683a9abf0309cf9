# A retracted row returns once nothing of it is the same

- **Found by** the model that mended its neighbours, by reading.
- **How it shows.** It leaves in one load, and comes back in a later one with another id, date and value. The load does not stop.
- **Cause.** Only its patient and code tie it to the old row.
- **State.** Open. Stopping for those alone would stop that patient's next plain result.
- **Test.** `CorrectionsHoldTest.soDoesOneThatReturnsWithAnotherValueToo`, which is marked as expected to fail.
