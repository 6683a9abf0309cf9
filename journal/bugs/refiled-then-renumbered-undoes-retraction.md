# A retracted result returned after it was refiled and then given a new id

- **Found by** `IdentityModelTest`, which a model wrote from the manual.
- **How it showed.** One load filed a retracted FHIR result under another patient, and rightly left it out. A later one gave it a new id, and stored it with exit 0.
- **Cause.** Not traced. The retraction seems to watch only its first patient.
- **Fix.** None yet: it is open.
- **Test.** `RefiledRetractionTest`.
