# An archive could delete the text of a query under way

- **Found by** a model reading the code.
- **How it showed.** A long text is stored before its entry. If an older entry had the same text, and was archived with another that came in between, the text went, and every later archive failed.
- **Cause.** The text was kept for the next entry's number, which another entry could take.
- **Fix.** The ledger counts the entries that each text still awaits.
- **Cost.** A text whose query was abandoned after it was stored stays in the ledger, now even if other entries had it.
- **Test.** `AuditTrailTest.aTextIsKeptForItsEntryThoughOthersComeFirstAndAreArchived`.
