# A dealt load that undid a merge left a correction behind

- **Found by** a model testing loads.
- **How it showed.** A corrected result, whose resource was deleted, stayed with the survivor.
- **Cause.** A site heard of a record only through its events, and had been dealt none.
- **Fix.** A whole dealt FHIR load lists each patient to every site, if any has corrections. See [one judge of corrections](../one-judge-of-corrections.md).
- **Cost.** One more record for each patient and site in such a load.
- **Test.** `CorrectionsHoldTest.aSiteWithNoneOfARecordsEventsHearsThatItsMergeIsUndone`.
