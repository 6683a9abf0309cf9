# ATLAS ignored a corrected source code or unit

- **Found by** models testing the fixes to corrections.
- **How it showed.** After a correction from an export, a definition still found a row by its old source code or unit, and missed an unmapped row that had been given a standard code.
- **Cause.** With its ids dropped, a row goes by the tags `source`, `standard`, `column` and `unit`, which were as stale.
- **Fix.** The export's mark ties those to their fields too, and they are renewed from the correction (`DerivedTags`). An unmapped row's new code counts as its standard one.
- **Cost.** A mark has up to three more words of 18 characters.
- **Test.** `DerivedTagsTest.aCorrectionRenewsTheTagsThatAtlasFallsBackOn`.
