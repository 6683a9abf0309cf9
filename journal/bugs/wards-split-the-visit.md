# A stay's wards were different visits

**Found by** a model that tried faults which users report of other systems.

**How it showed.** A rise of creatinine over a change of ward was not `IN THE SAME VISIT`.

**Cause.** `partOf` joined only the stay's admission and discharge. Each event kept the Encounter that it named.

**Fix.** `WholeVisits` gives each row the outermost Encounter, even one that the export lacks. It runs after the dates are settled, since an undated row is better dated by its ward.

**Cost.** A dealt load puts all wards of a stay at one site. An event that was corrected under 0.4.0 follows if the site still has its first revision, and otherwise stops the load. No test shows that stop.

**Test.** `FhirRulesTest.encountersThatArePartsOfOneAreOneVisitAtOneSite`.
