# A retracted visit dropped its later diagnoses

**Found by** a model testing 0.6.0.

**How it showed.** Only an Encounter's `ADT:outpatient` was retracted. When the server recoded its reason, the old one was removed and the new one left out. Reading the code showed the same for a visit whose time was only corrected, and under `--instead-of`.

**Cause.** A new reason fell if the visit's other events all had corrections, and those others did not include its earlier reasons. The first guess, `isVisitRetracted`, was at fault only where a load with no reason lay in between.

**Fix.** Both places now ask one question: whether the resource has or had any event that nobody retracted. The visit must also be retracted or given to another patient, and not merely corrected.

**Cost.** A visit that lost its reason and later gains one stops the load once. Reasons that were left out return with the next load that has their Encounter.

**Test.** `VisitReasonsTest.aReasonOutlastsAVisitThatIsOnlyPartlyRetracted`, and `ClinicStory`.
