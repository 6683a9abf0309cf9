# A FHIR delta moved deaths and removed sexes

- **Found by** a model testing the clients and loaders.
- **How it showed.** The delta that the manual advises took a 30-day mortality cohort from 2 to 0.
- **Cause.** Its Patient resources were dated from the delta alone, and replaced the stored events.
- **Fix.** The site keeps the stored date of an event that the load has not moved or could not date (`StoredDates`). A death with a date alone is placed last, after that date's stored events, and a stored one moves after new ones (`DatedDeaths`). That second half serves tables too. A death with no date that first comes in a delta follows the patient's stored events, and takes its record's time only if there are none.
- **Cost.** Each load of a data set reads the source's stored persons once. Not measured. [Under `--deal`](dealt-death-before-other-sites.md) the sites tell each other.
- **Test.** `FhirRefreshTest.aDeltaLeavesTheDatesOfUnchangedPatients`, `aDeathFollowsTheEventsOfItsDateFromOtherLoads` and `aDeathWithNoDateFollowsTheEventsOfEarlierLoads`.
- **What failed.** Leaving a resource of the same version alone would have passed the case, but not a new version that only changes an address.
