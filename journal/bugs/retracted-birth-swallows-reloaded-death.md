# A retracted birth swallowed a merged record's death

- **Found by** `IdentityModelTest`, which a model wrote from the manual.
- **How it showed.** A birth was retracted. The FHIR record then died and was merged away. After an unload, a reload of the same resources had no death, with exit 0.
- **Cause.** Not traced. The death seems to get the birth's id.
- **Fix.** None yet: it is open.
- **Test.** `IdentityFindsTest.aRetractedBirthSparesTheDeathOfAMergedRecordAcrossAnUnload`.
