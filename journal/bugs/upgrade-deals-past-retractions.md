# The upgrade dealt rows past their retractions

- **Found by** a model testing the operator's tools.
- **How it showed.** 24 of 40 retracted diagnoses were back after the reload with `--deal`.
- **Cause.** 0.1.0 dealt by another hash, and an old id was looked up only at the row's new site.
- **Fix.** That of [dealing again](deal-undoes-retraction.md), which covers old ids too.
- **Cost.** Not measured.
- **Test.** `UpgradeReloadTest.aDealtRowFindsItsRetractionAtAnySite`.
