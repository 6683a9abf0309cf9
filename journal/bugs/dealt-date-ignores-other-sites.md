# With `--deal`, a date alone ignores other loads' events at other sites

- **Found by** reading the code.
- **How it showed.** East of UTC, a delta's admission with a date alone lies after that morning's result at another site. **Still open.**
- **Cause.** `DateMoves` reads its own site's rows, and the sites tell each other only of deaths.
- **Fix.** None yet. It would take every site's timed events on a delta's dates, or moving them through the command. There was no time to try.
- **Cost.** None.
- **Test.** `FhirRefreshTest.aDealtAdmissionPrecedesOtherSitesEventsOfItsDate`, marked as a known bug.
