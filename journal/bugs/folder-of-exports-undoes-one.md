# A folder of FHIR exports undid one that it lacked

- **Found by** reading the code.
- **How it showed.** After three exports, a folder of the first and third put an unversioned resource back to the first's value, with exit code 0. And a fourth export's file with the bytes of the first's was not read, so the second's value won.
- **Cause.** A source remembered only its newest export's time. A copy of a file was passed over whichever export had it.
- **Fix.** It remembers the last 400 times of each type, and a folder that lacks one after its own oldest is late. A copy is read if its manifest has another time.
- **Cost.** Up to 3 KB for each type in a site's checkpoint.
- **Test.** `FhirRefreshTest.norDoesAFolderThatHasTheNewestAndLacksOneInBetween`.
