# A lost change of `--ids` could not be repeated by the newest load

- **Found by** a model testing 0.6.0.
- **How it showed.** After a restore, the newest FHIR delta was refused with and without `--ids local`. The refusal asked for `--replace`, which would have left 3 of 16 patients.
- **Cause.** A site takes other ids only with `--replace`, though this load sent all kept rows.
- **Fix.** If the kept rows already had these ids, and the site has lost that load, `KeptSource.orderAt` tells the site that they replace the source. Any other delta with other ids is refused as before.
- **Cost.** None. It needs nothing new of the site.
- **Test.** `KeptRowsAfterLossTest.theNewestDeltaRepeatsALostChangeOfIds`.
