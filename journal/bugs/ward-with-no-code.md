# A FHIR ward with no code did not place other loads' dates

- **Found by** reading the code, and for the death by a model mending the upgrade.
- **How it showed.** A result with a date alone lay at 00:00, before its admission, if its visit was a ward with no type that came in another load. It did not move back when that ward started earlier or went. A death with no date lay before such a ward's end, if the stay was open.
- **Cause.** Such a ward gives no event, and the site orders dates by stored events. One that came in a delta without its stay was dropped before any date was placed.
- **Fix.** The ward's memo keeps its timed start, which the dates alone of that visit follow, on and back (`UnseenWards`). It also keeps its last time and its stay. A memo has no patient, so the site finds that by the stay, which also holds through a merge, and shows the death an event at that time (`WardEnds`).
- **Rejected.** Giving the ward an event, which would change cohorts and the ordinals of stored ids.
- **Cost.** Two look-ups for each date alone with a visit near a FHIR delta's dates. If the source has such wards, a delta also reads the stays of its dead patients. Not measured.
- **Test.** `FhirRefreshTest.aDateAloneFollowsTheStartOfAWardWithNoCode`, and `aDeathWithNoDateFollowsTheEndOfAWardWithNoCode` with the two after it.
