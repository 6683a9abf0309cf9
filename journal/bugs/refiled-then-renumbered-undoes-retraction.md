# A retracted result returned after it was refiled and then given a new id

- **Found by** `IdentityModelTest`, which a model wrote from the manual.
- **How it showed.** One load filed a retracted FHIR result under another patient, and rightly left it out. A later one gave it a new id, and stored it with exit 0.
- **Cause.** The retraction watched only its first patient.
- **Fix.** `Original` keeps digests of the last seven forms that loads gave its row, and the judge watches those too.
- **Test.** `RefiledRetractionTest`.
