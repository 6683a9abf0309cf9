# With `--deal`, a date alone ignored other loads' events at other sites

- **Found by** reading the code.
- **How it showed.** East of UTC, a delta's admission with a date alone lay after that morning's result at another site.
- **Cause.** `DateMoves` read its own site's rows, and the sites told each other only of deaths.
- **Fix.** When the load is checked, each site reports the dates that gain events, and then an outline of its events near any site's: the stays, and each day's first and last (`PlacedEvents.outline`). Each site orders its own dates alone among the others' outlines.
- **Cost.** A dealt delta is always checked twice, and up to four times if some site has no rows that stand or a death moves back. The outlines pass through the command, and a load whose outlines pass 12 MiB stops, unless it has `--yes`.
- **What was rejected.** Sending every site the load's own dates, which would count outdated and unchanged rows, so that a whole export with no option passed the limit.
- **Test.** `FhirRefreshTest.dealtDatesAloneEndAsInOneLoadWhicheverPartComesFirst`, in three zones, and `aDealtAdmissionPrecedesOtherSitesEventsOfItsDate`.
- **What the fix broke**, as a tester found: the upgrade's reload of two million rows passed the limit, since each gains tags. An event that stays where it was no longer counts as new (`CorrectedRowsTest.aRowThatOnlyGainsTagsIsNotShownToOtherSites`).
