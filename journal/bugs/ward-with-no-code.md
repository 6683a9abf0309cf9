# A FHIR ward with no code did not place other loads' dates

- **Found by** reading the code, and for the death by a model mending the upgrade.
- **How it showed.** A result with a date alone lay at 00:00, before its admission, if its visit was a ward with no type that came in another load.
- **Cause.** Such a ward gives no event, and the site orders dates by stored events.
- **Fix.** The ward's memo keeps its timed start, which the dates alone of that visit follow, whichever comes first (`UnseenWards`).
- **Cost.** Two look-ups for each date alone with a visit near a FHIR delta's dates.
- **Test.** `FhirRefreshTest.aDateAloneFollowsTheStartOfAWardWithNoCode`.
- **Still open.** A death with no date lies before the end of such a ward of another load, if the stay is open (`aDeathWithNoDateFollowsTheEndOfAWardWithNoCode`, marked). A memo has no patient, so the fix would take a notice for each such ward and a second scan of the history. It was not tried.
