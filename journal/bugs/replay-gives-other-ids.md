# The replay after a restore overwrote a death

- **Found by** a model testing the operator's tools.
- **How it showed.** The manual's whole extract, and then a corrected birth, left two births and no death.
- **Cause.** A FHIR event's id follows from all earlier loads, and the replay skipped two deltas.
- **Fix.** Any FHIR load stops at a site that has lost loads of its source, and says to correct anew.
- **Cost.** One stop for each FHIR source after such a restore. It needs the loading folder.
- **Test.** `LoadAfterLossTest.aWholeExtractStopsWhereItWouldGiveOtherIdsOrLoseItsVisits`.
