# Valid `OMOP:` ids were called misspelt

- **Found by** a model testing the workbench in a browser.
- **How it showed.** `UNDER "OMOP:1118084"` was amber, and gave the right count.
- **Cause.** Queries know a concept by its id, and the look-up of names did not.
- **Fix.** The look-up goes through the vocabulary's synonyms too.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.aConceptsIdIsNoMisspelling`.

A search by words still finds no concept by its id.
