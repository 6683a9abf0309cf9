# A retracted result returned with a new coding after an unload

- **Found by** `IdentityModelTest`, which a model wrote from the manual.
- **How it showed.** A FHIR result was retracted and its source unloaded. The reload had a second coding in front, and stored the retracted code again, with exit 0.
- **Cause.** Not traced. The codings seem to get their ids by place again.
- **Fix.** None yet: it is open.
- **Test.** `IdentityFindsTest.aRetractedResultStaysOutIfItGainsACodingAcrossAnUnload`.
