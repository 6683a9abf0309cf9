# A definition's version stood for two texts

- **Found by** reading, and shown by a model testing the operator's tools.
- **How it showed.** A definition was saved while the sites were down, and the ledger went back. The next save got the same version.
- **Cause.** Sites were told only afterwards, and as a best effort.
- **Fix.** [Reserve, witness, then publish](../witnessing-before-acting.md#a-definitions-version). A save takes two entries, and most sites.
- **Test.** `ForgetfulSitesTest.aDefinitionGetsNoVersionThatARollbackCouldGiveAgain`, and `SavedDefinitionsTest`.
