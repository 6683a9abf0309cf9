# A corrected FHIR event misses some later changes (open)

**Found by** a model testing this release's changes to loads.

**How it shows.** A result with a corrected time stays `preliminary`, and gets no `interpretation`. One with a corrected unit keeps its value when the server amends that. A stay that is corrected from an export made before it ended is open again. No load stops.

**Cause.** Most tags belong to no `RowField`, and the value and unit share one. A correction does not say which form of its row it was made from, so all that differs from the stored one counts as corrected.

**Why it is open.** A value that follows beside a corrected unit may be in the other unit, so that needs a stop. Tags need a digest each. An older export needs a mark that it carries.

**Test.** In `CorrectionsHoldTest`, marked as known bugs: `aCorrectedEventGetsItsSourcesLaterTags`, `aCorrectedUnitDoesNotHideAnAmendedValue` and `aCorrectionFromBeforeAStayEndedDoesNotOpenIt`.
