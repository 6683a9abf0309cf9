# A corrected FHIR event outlived its code

**Found by** a model testing this release's changes to loads.

**How it showed.** A stay's start was corrected, and its Encounter then became an outpatient visit. The load saved that beside the stay, which stayed open for ever. A Condition with a corrected date kept a code that its server had dropped. A stay that was given to the right patient got its discharge under the wrong one.

**Cause.** A correction whose row has left stopped a load only at a new event of the same code. A resource's new events stopped it only if all the others were retracted.

**Fix.** A load stops once if it has the resource of a live correction, and that no longer gives its code. A resource whose events all went to another patient counts as a retracted one does, except that its new events are never just left out.

**What else was weighed.** Retracting the correction, or moving the new event. Nothing says that the site would want either, since it may have known better than the server.

**Cost.** Two more stops, both at corrected rows. A Patient's own events are excepted, and so is a correction of 0.4.0 until a load has met its row.

**Test.** `CorrectionsHoldTest.aCorrectedStayStopsItsEncountersOtherClassOnce`, and the two after it.
- **What failed.** The new stop also fired under `--instead-of`, for another server's resource with the same id and another patient. `FhirRefreshTest.norDoesThatOfAServerWhosePlaceIsTaken` caught it. Under an earlier source's name, the patient must now match too.
