# One refused query ended `archive-audit` for good

- **Found by** a model testing the operator's tools.
- **How it showed.** A `counts` token sent an ATLAS definition of 21 MB, and got 400. Every later archive failed at its entry.
- **Cause.** The trail keeps the text of a refused query, and the command read its file back under Jackson's default limit of 20 million characters.
- **Fix.** The command reads whatever the ledger wrote. Refusing such a query before its entry would not have freed trails that already have one.
- **Cost.** None.
- **Test.** `OperatorsMishapsTest.theEntryOfAHugeRefusedQueryIsArchived`.
