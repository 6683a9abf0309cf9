# Dealing again brought retracted events back

- **Found by** a model testing file formats and transport.
- **How it showed.** After `add-site`, `load --deal --replace` put 8 of 20 retracted results live at the new site.
- **Cause.** A correction lies at one site, and the row was now dealt to another.
- **Fix.** The command first asks each site for hashes of its corrected ids, and `KnownCorrections` deals a corrected row, with its visit, to the site that can leave it out.
- **Cost.** One more request to each site that has corrections, of 8 bytes for each. A `write` token learns these hashes, but nothing of what a correction says.
- **Test.** `CorrectedRowsTest.whenRowsAreDealtOtherwise`, `RefreshModelTest`.
