# Two Medications with one id changed a patient's drug

- **Found by** a model testing the clients and readers.
- **How it showed.** Two Bundles each had a `med-1`, and both patients got the last.
- **Cause.** Copies were compared only for resources that hold events.
- **Fix.** Copies of a drug or location that nothing orders must have the same codes and references, or the load stops.
- **Cost.** Such Bundles are refused, though their `fullUrl` would tell the drugs apart.
- **Test.** The case `fhir-medication-ids`.
- **What failed.** At first no copies differed, since the pass that compares them did not read a Medication's `code`.
