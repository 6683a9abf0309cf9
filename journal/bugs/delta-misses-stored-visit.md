# A FHIR delta was not stopped for a stored visit that it needed

- **Found by** a model testing the fixes to loading again, which saw two stays where a first load gives one.
- **How it showed.** A ward outside its parent's period was a stay of its own, with exit code 0, if the same delta merged its patient or if its parent turned inpatient later. In the first case a diagnosis that takes its date from its visit was lost too.
- **Cause.** The site looked for the visit under the survivor, before the merge had moved it there. And a ward that gave its own stay left no trace of its parent, so only an overlap showed it.
- **Fix.** Rows that a merge or its undoing moves are checked too (`Omissions.checkMoved`). Such a ward leaves a memo, and a load in which its parent becomes a stay stops without it (`Wards`).
- **Cost.** One more row for each such ward.
- **Test.** `FhirRefreshTest.aRowStillNeedsItsVisitWhenTheDeltaMergesItsPatient` and `aVisitThatBecomesAStayNeedsItsWards`.
