# A corrected row of an event file missed the file's later changes

- **Found by** a model that wrote `IdentityModelTest`.
- **How it showed.** A stay with an id of its own and a corrected start stayed open for good. A retracted id that the file gave to another patient hid that row.
- **Cause.** The higher revision won, and nothing looked at the row.
- **Fix.** `OutrankedRow` compares the row with its last form, and stops at a change that the correction would hide.
- **Not taken.** Applying both raises the revision, and the hospital's own next one would then be a conflict.
- **Cost.** One stop for each such change.
- **Tests.** `IdentityFindsTest.aCorrectedStayOfAFileWithIdsEndsOrStopsTheLoad`, `ReloadLikeRefreshTest.aFileThatGivesARetractedIdToAnotherPatientStopsOnce`.
