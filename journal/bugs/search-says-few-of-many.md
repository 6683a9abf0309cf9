# A search said "fewer than 11" of 67 patients

- **Found by** a model testing the clients and roles.
- **How it showed.** A `counts` token's search gave that figure for a code with ten patients at each of four sites, while its query gave about 40.
- **Cause.** `Catalogue` blurred a hidden code as if it had no patients.
- **Fix.** Its counts read `"withheld"`, as do those of a code that nobody has.
- **Cost.** The token must run a query to get a figure.
- **Test.** `CodeSearchTest.aCountsTokenFindsOnlyTextThatManyPatientsHave`.
